//! The read-only HTTP listener: metrics, probes and the status page.
//!
//! It runs on the thread that accepts connections, so it takes no time from the I/O threads. It
//! shares the passwords and the certificate of the main port.

mod access;
mod metrics;
mod observation;

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use hyper::body::Incoming;
use hyper::header::{self, HeaderName, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::task::{AbortHandle, yield_now};
use tokio::time::{Instant, timeout, timeout_at};
use waybill_net::{get_tls_socket, parse_address};
use waybill_protocol::parse_duration;

use crate::context::ServerContext;
use crate::eviction_queue::EvictionQueue;
use crate::listener::Listener;
use observation::Observation;

const MAX_REQUEST_BYTES: usize = 16 << 10;
/// Bounds a whole connection, which carries one request.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
/// A burst of connections waits this long for free slots before it evicts any.
const EVICTION_GRACE_PERIOD: Duration = Duration::from_secs(3);
const PLAIN_TEXT_REPLY: &[u8] =
    b"HTTP/1.1 400 Bad Request\r\ncontent-length: 30\r\n\r\nthis port accepts only https.\n";
/// Only the node's own files load or run, even if text were ever mistaken for markup.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

const PLAIN_TEXT: &str = "text/plain; charset=utf-8";

type Response = hyper::Response<String>;

/// The settings of the HTTP listener and of the slow log.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Monitoring")]
pub struct HttpOptions {
    /// Address for the status page, /metrics, /health and /ready [default: off]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    pub http_listen: Option<String>,
    /// Host names that HTTP requests may use, besides localhost and those of this node's addresses
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    pub http_allow_host: Vec<String>,
    /// /ready fails on a follower or a synchronous primary that lags more than this. Time in which most
    /// voters have no primary does not count
    #[arg(long, value_name = "DURATION", default_value = "5s", value_parser = parse_duration)]
    pub ready_max_lag: Duration,
    /// SLOWLOG GET lists the recent requests that took longer than this
    #[arg(long, value_name = "DURATION", default_value = "100ms", value_parser = parse_duration)]
    pub slow_log_threshold: Duration,
}

/// Answers the requests that arrive on `listener`, if there is one.
pub async fn serve_http(listener: Option<Listener>, context: &Arc<ServerContext>) -> Infallible {
    let Some(mut listener) = listener else {
        return std::future::pending().await;
    };
    let slot_count = context.limits.descriptors.http_count;
    let permits = Arc::new(Semaphore::new(slot_count));
    let tasks: Arc<Mutex<EvictionQueue<AbortHandle>>> = Arc::default();
    let mut id = 0;
    let mut burst_start_time = Instant::now();
    loop {
        // Answers the requests that have arrived, so that they are not evicted.
        yield_now().await;
        let (mut accept, mut was_backlog_empty) = (pin!(listener.accept_socket()), false);
        let (socket, address) = poll_fn(|context| {
            let result = accept.as_mut().poll(context);
            was_backlog_empty |= result.is_pending();
            result
        })
        .await;
        // A flood thus gets one grace period, however long it lasts.
        if was_backlog_empty && permits.available_permits() > slot_count / 2 {
            burst_start_time = Instant::now();
        }
        let deadline = burst_start_time + EVICTION_GRACE_PERIOD;
        if Instant::now() < deadline {
            drop(timeout_at(deadline, permits.acquire()).await);
        }
        if permits.available_permits() == 0
            && let Some(evicted) = tasks.lock().pop_connection()
        {
            evicted.abort();
        }
        let permit = permits.clone().acquire_owned().await;
        id += 1;
        let (context, shared_tasks) = (context.clone(), tasks.clone());
        let task = tokio::spawn(async move {
            let result = timeout(CONNECTION_TIMEOUT, serve_connection(socket, &context)).await;
            if let Err(error) = result.map_err(io::Error::from).flatten() {
                tracing::debug!(%error, "HTTP connection failed");
            }
            shared_tasks.lock().remove_connection(address.ip(), id);
            drop(permit);
        });
        // The task runs on this thread, so it has not started yet.
        tasks
            .lock()
            .add_connection(address.ip(), id, task.abort_handle());
    }
}

async fn serve_connection(socket: TcpStream, context: &ServerContext) -> io::Result<()> {
    let security = context.get_security();
    let mut stream = security.accept_stream(socket, PLAIN_TEXT_REPLY).await?;
    if let Some(socket) = get_tls_socket(&mut *stream) {
        socket.remove_input_limit();
    }
    let service = service_fn(|request| {
        std::future::ready(Ok::<_, Infallible>(answer_request(&request, context)))
    });
    let mut builder = http1::Builder::new();
    builder.keep_alive(false).max_buf_size(MAX_REQUEST_BYTES);
    let connection = builder.serve_connection(TokioIo::new(stream), service);
    connection.await.map_err(io::Error::other)
}

fn answer_request(request: &Request<Incoming>, context: &ServerContext) -> Response {
    if !access::is_host_allowed(request.headers(), &context.settings.get_options()) {
        let message = "unknown host name; add it to --http-allow-host";
        return build_message(StatusCode::MISDIRECTED_REQUEST, message);
    }
    // HAProxy probes with OPTIONS by default.
    if !matches!(
        *request.method(),
        Method::GET | Method::HEAD | Method::OPTIONS
    ) {
        let response = build_message(StatusCode::METHOD_NOT_ALLOWED, "this port is read-only");
        return add_header(response, header::ALLOW, "GET, HEAD, OPTIONS");
    }
    let observe = || Observation::collect(context);
    let build_asset = |content_type, text: &str| build_response(content_type, text.to_owned());
    match request.uri().path() {
        // Load balancers send no password, and these replies hold no address, path or data.
        "/health" => build_probe_response(observe().check_health()),
        "/ready" => build_probe_response(observe().check_readiness()),
        "/ready/primary" => build_probe_response(observe().check_write_readiness()),
        _ if !access::is_authenticated(request.headers(), &context.get_security()) => {
            let response = build_message(StatusCode::UNAUTHORIZED, "a password is required");
            let challenge = r#"Basic realm="Waybill", charset="UTF-8""#;
            add_header(response, header::WWW_AUTHENTICATE, challenge)
        }
        "/metrics" => build_response(metrics::CONTENT_TYPE, metrics::format_metrics(&observe())),
        "/status.json" => build_response("application/json", observe().format_json()),
        "/" => build_asset(
            "text/html; charset=utf-8",
            include_str!("assets/index.html"),
        ),
        "/status.css" => build_asset("text/css; charset=utf-8", include_str!("assets/status.css")),
        "/status.js" => build_asset(
            "text/javascript; charset=utf-8",
            include_str!("assets/status.js"),
        ),
        _ => build_message(StatusCode::NOT_FOUND, "not found"),
    }
}

fn build_probe_response(result: Result<(), String>) -> Response {
    match result {
        Ok(()) => build_message(StatusCode::OK, "ok"),
        Err(reason) => build_message(StatusCode::SERVICE_UNAVAILABLE, &reason),
    }
}

fn build_message(status: StatusCode, message: &str) -> Response {
    let mut response = build_response(PLAIN_TEXT, format!("{message}\n"));
    *response.status_mut() = status;
    response
}

fn build_response(content_type: &'static str, body: String) -> Response {
    let headers = [
        (header::CONTENT_TYPE, content_type),
        (header::CACHE_CONTROL, "no-store"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
    ];
    (headers.into_iter()).fold(Response::new(body), |response, (name, value)| {
        add_header(response, name, value)
    })
}

fn add_header(mut response: Response, name: HeaderName, value: &'static str) -> Response {
    (response.headers_mut()).insert(name, HeaderValue::from_static(value));
    response
}
