//! Headless Chromium, controlled through `chromedriver`.

use std::io::{self, BufRead, BufReader, Lines};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};

use rustix::process::{Pid, Signal, geteuid, kill_process_group};
use serde_json::{Value, json};
use tempfile::TempDir;
use waybill_client::Connector;

use super::{report_skip, send_http_request, wait_until};

const MAX_START_COUNT: usize = 5;

type Output = Lines<BufReader<ChildStdout>>;

pub struct Browser {
    driver: Child,
    address: String,
    session_path: String,
    _output: Output,
    _profile_directory: TempDir,
}

/// Returns the process, its output and its port. It chooses one port for both IPv6 and IPv4, and
/// exits if another socket has that port in either.
fn start_driver(profile_directory: &Path) -> io::Result<(Child, Output, String)> {
    let mut lines = Vec::new();
    for _ in 0..MAX_START_COUNT {
        let mut driver = Command::new("chromedriver")
            .arg("--port=0")
            .env("TMPDIR", profile_directory)
            .stdout(Stdio::piped())
            .process_group(0)
            .spawn()?;
        let mut output = BufReader::new(driver.stdout.take().unwrap()).lines();
        while let Some(Ok(line)) = output.next() {
            if let Some((_, port)) = line.split_once("successfully on port ") {
                return Ok((driver, output, port.trim_end_matches('.').to_owned()));
            }
            lines.push(line);
        }
        driver.wait().unwrap();
    }
    panic!("chromedriver exited {MAX_START_COUNT} times: {lines:#?}");
}

impl Browser {
    /// Returns `None`, and reports the test as skipped, if `chromedriver` is not installed.
    pub fn start() -> Option<Self> {
        let profile_directory = TempDir::new().unwrap();
        let (driver, output, port) = start_driver(profile_directory.path())
            .inspect_err(|error| report_skip(format_args!("cannot run chromedriver: {error}")))
            .ok()?;
        let mut browser = Self {
            driver,
            address: format!("127.0.0.1:{port}"),
            session_path: "/session".to_owned(),
            _output: output,
            _profile_directory: profile_directory,
        };
        let mut arguments = vec![
            "--headless",
            "--disable-gpu",
            "--disable-quic",
            "--disable-component-update",
            // With the flags that `chromedriver` adds, this keeps the browser on this machine.
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*",
        ];
        // Chromium refuses to run its sandbox as root.
        arguments.extend(geteuid().is_root().then_some("--no-sandbox"));
        let capabilities = json!({ "goog:chromeOptions": { "args": arguments } });
        let session = browser.post(
            "",
            json!({ "capabilities": { "alwaysMatch": capabilities } }),
        );
        browser.session_path += &format!("/{}", session["sessionId"].as_str().unwrap());
        Some(browser)
    }

    pub fn open_url(&self, url: &str) {
        self.post("/url", json!({ "url": url }));
    }

    pub fn emulate_screen(&self, width: u32, height: u32) {
        let metrics =
            json!({ "width": width, "height": height, "deviceScaleFactor": 1, "mobile": true });
        let command = json!({ "cmd": "Emulation.setDeviceMetricsOverride", "params": metrics });
        self.post("/goog/cdp/execute", command);
    }

    /// Returns the value of a JavaScript expression.
    pub fn evaluate(&self, expression: &str) -> Value {
        let script = format!("return {expression}");
        self.post("/execute/sync", json!({ "script": script, "args": [] }))
    }

    /// Returns the visible text of the first element that matches `selector`, with single spaces.
    pub fn get_text(&self, selector: &str) -> String {
        let text = self.evaluate(&format!("document.querySelector({selector:?})?.innerText"));
        let words = text.as_str().unwrap_or_default().split_whitespace();
        words.collect::<Vec<_>>().join(" ")
    }

    #[track_caller]
    pub fn wait_for_text(&self, selector: &str, expected: &str) {
        wait_until(&format!("{selector} shows {expected:?}"), || {
            self.get_text(selector).contains(expected)
        });
    }

    fn post(&self, path: &str, body: Value) -> Value {
        let (address, session_path, body) = (&self.address, &self.session_path, body.to_string());
        let request = format!(
            "POST {session_path}{path} HTTP/1.1\r\nHost: {address}\r\nContent-Length: {}\r\n\r\n{body}",
            body.len()
        );
        let response = send_http_request(&Connector::default(), address, &request);
        assert_eq!(response.status, 200, "{}", response.body);
        serde_json::from_str::<Value>(&response.body).unwrap()["value"].take()
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        // The browser's processes are in the driver's group.
        kill_process_group(Pid::from_child(&self.driver), Signal::KILL).unwrap();
        self.driver.wait().unwrap();
    }
}
