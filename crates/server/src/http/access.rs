//! Decides from its headers whether a request may be answered.

use std::net::IpAddr;

use base64::prelude::{BASE64_STANDARD, Engine};
use hyper::header::{AUTHORIZATION, HOST, HeaderMap};
use waybill_net::get_host;
use waybill_protocol::{Credentials, ErrorCode};

use crate::security::Security;
use crate::{ServeOptions, counters};

/// Guards against DNS rebinding, in which a web page points its own name at this node to read the
/// replies. Its requests carry that name; neither an IP address nor `localhost` can be rebound.
pub fn is_host_allowed(headers: &HeaderMap, options: &ServeOptions) -> bool {
    // Browsers always send the header, but the HTTP/1.0 probes of some load balancers do not.
    let Some(value) = headers.get(HOST) else {
        return true;
    };
    let host = get_host(value.to_str().unwrap_or_default());
    let mut known_addresses = std::iter::once(&options.listen)
        .chain(&options.advertise)
        .chain(&options.http.http_listen)
        .chain(&options.http.http_allow_host);
    host.parse::<IpAddr>().is_ok()
        || host.eq_ignore_ascii_case("localhost")
        || known_addresses.any(|address| host.eq_ignore_ascii_case(get_host(address)))
}

/// Returns whether the request has the password of any role, or needs none. Counts a wrong one.
pub fn is_authenticated(headers: &HeaderMap, security: &Security) -> bool {
    let authenticate = || {
        let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
        let text = BASE64_STANDARD.decode(token.trim()).ok();
        let text = text.filter(|_| scheme.eq_ignore_ascii_case("Basic"))?;
        let mut parts = text.splitn(2, |&byte| byte == b':');
        security.authenticate(&Credentials {
            user: parts.next().filter(|user| !user.is_empty()),
            password: parts.next()?,
        })
    };
    let is_allowed = !security.has_passwords() || authenticate().is_some();
    if !is_allowed && headers.contains_key(AUTHORIZATION) {
        counters::record_error(ErrorCode::WrongPassword);
    }
    is_allowed
}
