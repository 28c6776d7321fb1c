//! The shipped alert rules and dashboard, against promtool and a real Prometheus.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::Stdio;

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::{Value, json};
use twinvol_rig::{Pair, Process, tied_command, unused_address, wait_until};

use crate::support::*;

const SHIPPED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/monitoring");

/// Where `make test` unpacks it, or else on the path.
fn program(name: &str) -> String {
    let unpacked = Path::new(BINARY).with_file_name("../tools/usr/bin").join(name);
    if unpacked.exists() { text(&unpacked).to_owned() } else { name.to_owned() }
}

fn shipped(name: &str) -> String {
    fs::read_to_string(format!("{SHIPPED}/{name}")).unwrap()
}

struct Prometheus {
    address: String,
    _process: Process,
}

impl Prometheus {
    fn watching(pair: &Pair) -> Prometheus {
        let targets = pair.nodes().map(|node| node.settings.http.clone());
        Prometheus::with(pair, "static_configs", json!({ "targets": targets }))
    }

    fn with(pair: &Pair, discovery: &str, source: Value) -> Prometheus {
        let (address, config) = (unused_address(), pair.scratch().join("prometheus.yml"));
        let settings = json!({
            "global": { "scrape_interval": "1s", "evaluation_interval": "1s" },
            "rule_files": [format!("{SHIPPED}/alerts.yml")],
            "scrape_configs": [{ "job_name": "twinvol", discovery: [source] }],
        });
        fs::write(&config, settings.to_string()).unwrap();
        let mut command = tied_command(program("prometheus"));
        command.arg("--config.file").arg(config).args(["--web.listen-address", &address]);
        command.arg("--storage.tsdb.path").arg(pair.scratch().join("tsdb")).stderr(Stdio::null());
        Prometheus { address, _process: Process::spawn(command) }
    }

    /// `None` while it is starting.
    fn get(&self, path: &str) -> Option<Value> {
        let (mut socket, mut response) = (TcpStream::connect(&self.address).ok()?, String::new());
        write!(socket, "GET /api/v1/{path} HTTP/1.0\r\n\r\n").ok()?;
        socket.read_to_string(&mut response).ok()?;
        let mut answer: Value = serde_json::from_str(response.split_once("\r\n\r\n")?.1).ok()?;
        assert_eq!(answer["status"], "success", "{answer}");
        Some(answer["data"].take())
    }

    fn query(&self, query: &str) -> Vec<Value> {
        let path = format!("query?query={}", utf8_percent_encode(query, NON_ALPHANUMERIC));
        self.get(&path).and_then(|data| data["result"].as_array().cloned()).unwrap_or_default()
    }

    #[track_caller]
    fn wait_for(&self, query: &str) {
        wait_until(query, || !self.query(query).is_empty());
    }
}

/// Each metric that a query names, with its label matchers.
fn selectors(query: &str) -> impl Iterator<Item = &str> {
    query.match_indices("twinvol_").map(|(at, _)| {
        let rest = &query[at..];
        let name = rest.find(|c: char| !c.is_ascii_lowercase() && c != '_').unwrap_or(rest.len());
        &rest[..if rest[name..].starts_with('{') { rest.find('}').unwrap() + 1 } else { name }]
    })
}

/// With the values that Grafana would put in.
fn filled_in(query: &Value) -> String {
    let values =
        [("$job", "twinvol"), ("$volume", ".+"), ("$instance", ".+"), ("$__rate_interval", "1m")];
    let query = query.as_str().unwrap().to_owned();
    values.iter().fold(query, |query, (name, value)| query.replace(name, value))
}

#[test]
fn each_alert_fires_when_it_should_and_not_before() {
    tool(&program("promtool"), &["test", "rules", &format!("{SHIPPED}/alerts-test.yml")]);
    let (tests, manual) = (shipped("alerts-test.yml"), include_str!("../../docs/monitoring.md"));
    for alert in shipped("alerts.yml").lines().filter_map(|line| line.split_once("- alert: ")) {
        assert!(tests.contains(&format!("- alertname: {}\n", alert.1)), "{} has no test", alert.1);
        assert!(manual.contains(alert.1), "{} is not documented", alert.1);
    }
}

#[test]
fn the_fleet_gives_prometheus_every_node_and_each_alert_names_its_depot() {
    let (fleet, address) = (Fleet::new(), unused_address());
    let [hull, york] = ["hull", "york"].map(|name| fleet.enlist(name, depot()));
    york.nodes().iter().for_each(|node| drop(node.run("set", &["site=York-North"]).ok()));
    diverge_by_turns(&york, 0..10, 5..20);
    hull.b.kill();
    let mut serve = fleet.command(BINARY);
    serve.args(["fleet", "serve", "--http", &address]).stderr(Stdio::null());
    let _site = Process::spawn(serve);
    let source = json!({ "url": format!("http://{address}/targets"), "refresh_interval": "1s" });
    let prometheus = Prometheus::with(&york, "http_sd_configs", source);
    wait_until("the alerts name both depots", || {
        let alerts = prometheus.get("alerts").unwrap_or_default().to_string();
        let names = |words| alerts.contains(words);
        names("York-North: depot on b has diverged") && names("hull: 127.")
    });
    prometheus.wait_for("count(up) == 4 and sum(up) == 3");
}

#[test]
fn a_real_prometheus_follows_a_divergence_and_answers_every_shipped_query() {
    let pair = depot().http().config("peer_search = '100ms'").start();
    let prometheus = Prometheus::watching(&pair);
    diverge_without_replicas(&pair, 0..100, 90..120);
    prometheus.wait_for(r#"count(ALERTS{alertname="TwinvolDiverged"}) == 2"#);
    prometheus.wait_for("sum(twinvol_changed_bytes) == 130 * 4096");
    prometheus.wait_for("sum(twinvol_unmirrored_bytes) == 130 * 4096");
    prometheus.wait_for(r#"twinvol_changed_age_seconds{node="a"} > 0 < 600"#);

    pair.limit_resync(RESUME);
    prometheus.wait_for("sum(twinvol_unmirrored_bytes) == 0");
    resolve(&pair.a, "a", &[]).ok();
    pair.b.stop();
    Record::written(&pair.a, 0..120);
    pair.limit_resync(PAUSE);
    pair.b.start();
    pair.wait_for("resyncing");
    let mut client = pair.a.client();
    (0..50).for_each(|block| client.write((1000 + block) * BLOCK, b"sale").unwrap());
    client.read(0, 512).unwrap();
    let writes = r#"node="a",operation="write""#;
    prometheus.wait_for(&format!("twinvol_request_duration_seconds_count{{{writes}}} == 170"));
    prometheus.wait_for(&format!("twinvol_request_duration_seconds_sum{{{writes}}} > 0 < 60"));
    prometheus.wait_for("twinvol_disk_sync_duration_seconds_count >= 50");
    prometheus.wait_for(r#"twinvol_unmirrored_bytes{node="a"} == 120 * 4096"#);
    prometheus.wait_for(
        "twinvol_copy_changed_bytes == 30 * 4096 and twinvol_oldest_copy_age_seconds > 0 < 600",
    );
    prometheus.wait_for("twinvol_room_bytes > 0 < twinvol_disk_size_bytes");

    // Every panel has something to show now, and every name and label value is a real one.
    let dashboard: Value = serde_json::from_str(&shipped("dashboard.json")).unwrap();
    let list = |value: &Value| value.as_array().unwrap().clone();
    let targets = list(&dashboard["panels"]).into_iter().flat_map(|panel| list(&panel["targets"]));
    let panels: Vec<_> = targets.map(|target| filled_in(&target["expr"])).collect();
    panels.iter().for_each(|query| prometheus.wait_for(query));
    let rules = list(&prometheus.get("rules").unwrap()["groups"][0]["rules"]);
    assert_eq!(rules.len(), shipped("alerts.yml").matches("- alert:").count());
    assert!(rules.iter().all(|rule| rule["health"] == "ok"), "{rules:?}");
    let variables = list(&dashboard["templating"]["list"]);
    let others = rules.iter().chain(&variables).map(|it| filled_in(&it["query"]));
    for query in others.chain(panels) {
        for selector in selectors(&query) {
            assert!(!prometheus.query(selector).is_empty(), "nothing is {selector}, in {query}");
        }
    }

    let manual = include_str!("../../docs/monitoring.md");
    let families = prometheus.get("metadata").unwrap();
    for family in families.as_object().unwrap().keys() {
        let name = family.trim_start_matches("twinvol_");
        assert!(manual.contains(&format!("`{name}")), "{family} is not documented");
    }
}

/// U9.
#[test]
fn the_metrics_come_in_the_format_that_the_scraper_likes_best() {
    let pair = depot().http().start();
    let get = |header: &str| {
        let address = pair.a.settings.http.as_ref().unwrap();
        let (mut socket, mut response) = (TcpStream::connect(address).unwrap(), String::new());
        write!(socket, "GET /metrics HTTP/1.0\r\n{header}\r\n\r\n").unwrap();
        socket.read_to_string(&mut response).unwrap();
        response
    };
    let (plain, open) = ("text/plain", "application/openmetrics-text");
    for (header, format) in [
        ("Host: a", open),
        ("Accept: */*", open),
        (
            "Accept: application/openmetrics-text;version=1.0.0;q=0.5,text/plain;q=0.4,*/*;q=0.1",
            open,
        ),
        ("Accept: text/plain;version=0.0.4", plain),
        ("accept: Text/Plain; version=0.0.4; q=1, */*; q=0.1", plain),
    ] {
        assert_mentions(&get(header), &format!("content-type: {format}"));
    }
    let page = pair.scratch().join("page");
    fs::write(&page, get("Accept: text/plain").split_once("\r\n\r\n").unwrap().1).unwrap();
    tool("sh", &["-c", "$0 check metrics <$1", &program("promtool"), text(&page)]);
}

/// Q67.
#[test]
fn a_pair_with_anothers_addresses_does_not_get_its_metrics() {
    let (fleet, address) = (Fleet::new(), unused_address());
    let york = fleet.enlist("york", depot());
    let (_, key) = fleet.keygen("other.key");
    fleet.append(&format!("hull {} {key}", fleet.address("york")));
    let mut serve = fleet.command(BINARY);
    serve.args(["fleet", "serve", "--http", &address]).stderr(Stdio::null());
    let _site = Process::spawn(serve);
    let source = json!({ "url": format!("http://{address}/targets"), "refresh_interval": "1s" });
    let prometheus = Prometheus::with(&york, "http_sd_configs", source);
    prometheus.wait_for(r#"sum(up{pair="york"}) == 2 and sum(up{pair="hull"}) == 0"#);
}
