//! Headless Chromium, driven through its DevTools protocol on a pair of pipes.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, ChildStdin, Stdio};
use std::sync::mpsc::{self, Receiver};

use serde_json::{Value, json};
use tempfile::TempDir;
use twinvol_rig::{PATIENCE, tied_command, within};

const WIDTH: u32 = 1080;
const FLAGS: &str = "--headless --remote-debugging-pipe --disable-gpu --disable-quic --no-first-run \
    --disable-background-networking --disable-component-update --disable-sync --no-proxy-server";

pub(crate) struct Browser {
    child: Child,
    commands: ChildStdin,
    messages: Receiver<Value>,
    last_id: u64,
    session: Option<Value>,
    /// Failed loads, refusals by the page's policy, and errors in its script.
    pub(crate) complaints: Vec<String>,
    _profile: TempDir,
}

impl Browser {
    pub(crate) fn start() -> Browser {
        let profile = TempDir::with_prefix("twinvol-browser-").unwrap();
        let mut command = tied_command("sh");
        // It listens on descriptor 3 and answers on 4.
        command.args(["-c", r#"exec chromium "$@" 3<&0 4>&1 </dev/null >/dev/null 2>&1"#, "sh"]);
        command.args(FLAGS.split(' ')).arg(format!("--user-data-dir={}", profile.path().display()));
        command.args(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let (commands, output) = (child.stdin.take().unwrap(), child.stdout.take().unwrap());
        let (sender, messages) = mpsc::channel();
        std::thread::spawn(move || {
            let mut texts = BufReader::new(output).split(0).map_while(Result::ok);
            texts.try_for_each(|text| sender.send(serde_json::from_slice(&text).ok()?).ok())
        });
        let complaints = Vec::new();
        let mut browser = Browser {
            child,
            commands,
            messages,
            last_id: 0,
            session: None,
            complaints,
            _profile: profile,
        };
        let tab = browser.call("Target.createTarget", json!({ "url": "about:blank" }));
        let attach = json!({ "targetId": tab["targetId"], "flatten": true });
        browser.session = Some(browser.call("Target.attachToTarget", attach)["sessionId"].take());
        browser.call("Log.enable", json!({}));
        browser.call("Runtime.enable", json!({}));
        browser.resize(WIDTH, 600);
        browser
    }

    #[track_caller]
    fn call(&mut self, method: &str, params: Value) -> Value {
        self.last_id += 1;
        let mut command = json!({ "id": self.last_id, "method": method, "params": params });
        self.session.iter().for_each(|session| command["sessionId"] = session.clone());
        write!(self.commands, "{command}\0").expect("chromium is running");
        loop {
            let mut message = self.messages.recv_timeout(PATIENCE).expect("chromium answers");
            if message["id"] == self.last_id {
                return message["result"].take();
            }
            let (method, level) = (&message["method"], &message["params"]["entry"]["level"]);
            if method == "Runtime.exceptionThrown" || level == "error" {
                self.complaints.push(message.to_string());
            }
        }
    }

    pub(crate) fn resize(&mut self, width: u32, height: u32) {
        let screen =
            json!({ "width": width, "height": height, "deviceScaleFactor": 1, "mobile": false });
        self.call("Emulation.setDeviceMetricsOverride", screen);
    }

    pub(crate) fn prefer_dark(&mut self) {
        let features = json!([{ "name": "prefers-color-scheme", "value": "dark" }]);
        self.call("Emulation.setEmulatedMedia", json!({ "features": features }));
    }

    #[track_caller]
    pub(crate) fn open(&mut self, address: &str) {
        self.call("Page.navigate", json!({ "url": format!("http://{address}/") }));
        self.wait_until(&format!(
            "location.host == '{address}' && document.readyState == 'complete'"
        ));
    }

    pub(crate) fn open_file(&mut self, path: &Path) {
        self.call("Page.navigate", json!({ "url": format!("file://{}", path.display()) }));
    }

    /// In `script`, `all(selector)` lists elements and `text(selector)` is what they show.
    pub(crate) fn evaluate(&mut self, script: &str) -> Value {
        let expression = format!(
            "{{ const all = s => [...document.querySelectorAll(s)];
                const text = s => all(s).map(e => e.innerText ?? e.textContent).join(' | ');
                {script} }}"
        );
        let request = json!({ "expression": expression, "returnByValue": true });
        self.call("Runtime.evaluate", request)["result"]["value"].take()
    }

    pub(crate) fn text(&mut self, selector: &str) -> String {
        let text = self.evaluate(&format!("text('{selector}')"));
        Vec::from_iter(text.as_str().unwrap_or_default().split_whitespace()).join(" ")
    }

    #[track_caller]
    pub(crate) fn wait_until(&mut self, condition: &str) {
        let met = within(PATIENCE, || self.evaluate(condition) == true);
        assert!(met, "gave up waiting until {condition}; the page says: {}", self.text("body"));
    }

    #[track_caller]
    pub(crate) fn wait_for(&mut self, selector: &str, wanted: &str) {
        self.wait_until(&format!("text('{selector}').includes('{wanted}')"));
    }

    /// Saves the whole page for a person to look at, in `target/tmp/pages`.
    pub(crate) fn screenshot(&mut self, name: &str) {
        let clip = self.evaluate(
            "({ x: 0, y: 0, scale: 1, width: innerWidth, height: document.body.scrollHeight })",
        );
        let request = json!({ "clip": clip, "captureBeyondViewport": true });
        let picture = self.call("Page.captureScreenshot", request);
        let directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join("pages");
        fs::create_dir_all(&directory).unwrap();
        let file = File::create(directory.join(format!("{name}.png"))).unwrap();
        let mut command = tied_command("base64");
        let mut decoder = command.arg("-d").stdin(Stdio::piped()).stdout(file).spawn().unwrap();
        let encoded = picture["data"].as_str().expect("chromium draws the page");
        decoder.stdin.take().unwrap().write_all(encoded.as_bytes()).unwrap();
        assert!(decoder.wait().unwrap().success());
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        // Asked nicely, it stops its helper processes before its profile is removed.
        let _ = write!(self.commands, "{}\0", json!({ "id": 0, "method": "Browser.close" }));
        within(PATIENCE, || !matches!(self.child.try_wait(), Ok(None)));
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
