//! A node that clients cannot reach mends that, or says so.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use twinvol_rig::nbd::Address;
use twinvol_rig::{Node, PATIENCE, Pair, run, tied_command, wait_until};

use crate::support::*;

#[track_caller]
fn wait_for_findings(node: &Node, wanted: &[&str]) {
    node.wait_until(&format!("the findings are {wanted:?}"), PATIENCE, |status| {
        let found = status["findings"].as_array().unwrap().iter();
        found.map(|it| it["id"].as_str().unwrap()).eq(wanted.iter().copied())
    });
}

#[test]
fn a_removed_socket_is_made_again_as_it_was_and_health_is_critical_while_it_cannot_be() {
    let pair = depot().start();
    let Address::Unix(nbd) = &pair.b.settings.nbd else { panic!("it is a Unix socket") };
    let mut connected = pair.b.client();
    for path in [nbd, &pair.b.settings.dir.join("control")].repeat(2) {
        let mode = || Some(path.metadata().ok()?.permissions().mode());
        let before = mode();
        fs::remove_file(path).unwrap();
        wait_until("the socket is back", || mode() == before);
        wait_for_findings(&pair.b, &[]);
        pair.assert_level(&Record::written(&pair.b, 0..3));
    }

    let other = pair.scratch().join("other");
    fs::write(&other, "not a socket").unwrap();
    fs::rename(&other, nbd).unwrap();
    assert_critical(&pair.b, "NO_NBD_SOCKET");
    assert_eq!(fs::read(nbd).unwrap(), b"not a socket");
    fs::remove_file(nbd).unwrap();
    wait_for_findings(&pair.b, &[]);
    connected.write(0, b"sale").unwrap();
    assert_eq!(pair.b.client().read(0, 4).unwrap(), b"sale");
}

const NEW_KEY: &str = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes";

fn shell(dir: &Path, script: &str) {
    run(tied_command("sh").args(["-ec", script]).current_dir(dir)).ok();
}

/// Gives `name` a new key, and a certificate for so many days.
fn certify(dir: &Path, name: &str, days: i32) {
    let request = format!("{NEW_KEY} -subj /CN={name} -addext subjectAltName=DNS:localhost");
    let sign = format!("-req -CA ca-cert.pem -CAkey ca-key.pem -copy_extensions copy -days {days}");
    let script = format!(
        "openssl req {request} -keyout {name}-key.pem | openssl x509 {sign} -out {name}-cert.pem"
    );
    shell(dir, &script);
}

/// Node `a` demands TLS, with the files in the pair's scratch directory.
fn with_tls(days: i32) -> Pair {
    let pair = depot().init();
    let dir = pair.scratch();
    let files = "-keyout ca-key.pem -out ca-cert.pem";
    shell(dir, &format!("openssl req -x509 {NEW_KEY} -subj /CN=ca -days 900 {files}"));
    certify(dir, "server", days);
    certify(dir, "client", 400);
    pair.a.configure(&format!(
        "[nbd_tls]\ncertificate = '{0}/server-cert.pem'\nkey = '{0}/server-key.pem'\n\
         client_ca = '{0}/ca-cert.pem'",
        text(dir)
    ));
    pair.start();
    pair.wait_for("connected");
    pair
}

const TLS_CLIENT: &str = r#"
import socket, ssl, struct, sys
def option(stream, number):
    stream.sendall(b'IHAVEOPT' + struct.pack('>II', number, 0))
    assert len(stream.recv(20)) == 20
tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
tls.load_verify_locations('ca-cert.pem'); tls.load_cert_chain('client-cert.pem', 'client-key.pem')
tls.maximum_version = ssl.TLSVersion[sys.argv[2]]
plain = socket.socket(socket.AF_UNIX); plain.connect(sys.argv[1]); plain.recv(18, socket.MSG_WAITALL)
plain.sendall(struct.pack('>I', 1)); option(plain, 5)
secure = tls.wrap_socket(plain, server_hostname='localhost')
option(secure, 3)
# In version 1.2 a key of AES-GCM runs out after 2^24 records, and ends the connection (Q205).
assert secure.version() == 'TLSv1.3' or 'CHACHA20' in secure.cipher()[0]
"#;

/// Whether a client whose latest version of TLS is this one can list `a`'s exports.
fn connects(pair: &Pair, version: &str) -> bool {
    let Address::Unix(socket) = &pair.a.settings.nbd else { panic!("it is a Unix socket") };
    let mut command = tied_command("/usr/bin/python3");
    command.args(["-c", TLS_CLIENT, text(socket), version]).current_dir(pair.scratch());
    run(&mut command).code == Some(0)
}

#[test]
fn a_certificate_that_ends_is_reported_and_a_renewed_one_needs_no_restart() {
    let pair = with_tls(-1);
    assert!(!connects(&pair, "TLSv1_3"));
    assert_critical(&pair.a, "CERTIFICATE_INVALID");
    for (days, findings) in [(20, &["CERTIFICATE_DUE"][..]), (22, &[])] {
        certify(pair.scratch(), "server", days);
        wait_for_findings(&pair.a, findings);
        assert!(connects(&pair, "TLSv1_3"));
    }
}

#[test]
fn half_a_renewal_is_a_warning_and_leaves_the_old_certificate_in_use() {
    let pair = with_tls(400);
    shell(pair.scratch(), "cp server-key.pem kept; cp client-key.pem server-key.pem");
    wait_for_findings(&pair.a, &["CERTIFICATE_DUE"]);
    assert!(connects(&pair, "TLSv1_3"));
    // It comes back by way of an editor that adds a byte order mark.
    shell(pair.scratch(), r"{ printf '\357\273\277'; cat kept; } > server-key.pem");
    wait_for_findings(&pair.a, &[]);
}

#[test]
fn an_nbd_client_may_use_tls_1_2() {
    assert!(connects(&with_tls(400), "TLSv1_2"));
}

#[test]
fn an_intermediate_certificate_that_has_ended_is_critical() {
    let pair = with_tls(400);
    let issue = |name: &str, by: &str, extension: &str, days: i32| {
        format!(
            "openssl req {NEW_KEY} -subj /CN={name} -addext {extension} -keyout {name}-key.pem | \
             openssl x509 -req -CA {by}-cert.pem -CAkey {by}-key.pem -copy_extensions copy \
             -days {days} -out {name}-cert.pem"
        )
    };
    shell(pair.scratch(), &issue("middle", "ca", "basicConstraints=CA:TRUE", -1));
    shell(pair.scratch(), &issue("server", "middle", "subjectAltName=DNS:localhost", 400));
    shell(pair.scratch(), "cat middle-cert.pem >>server-cert.pem");
    assert_critical(&pair.a, "CERTIFICATE_INVALID");
    assert!(!connects(&pair, "TLSv1_3"));
}

/// T241.
#[test]
fn an_authority_that_has_ended_is_critical() {
    let pair = with_tls(400);
    let script =
        "openssl x509 -in ca-cert.pem -key ca-key.pem -days -1 -out ended; mv ended ca-cert.pem";
    shell(pair.scratch(), script);
    assert!(!connects(&pair, "TLSv1_3"));
    wait_for_findings(&pair.a, &["CERTIFICATE_INVALID"]);
    assert_critical(&pair.a, "CERTIFICATE_INVALID");
}

#[test]
fn a_node_whose_nbd_port_is_taken_mirrors_and_serves_once_that_is_free() {
    let pair = depot().nbd_over_tcp().init();
    let squatter = std::net::TcpListener::bind(pair.b.settings.nbd.to_string()).unwrap();
    pair.start();
    pair.wait_for("connected");
    let record = Record::written(&pair.a, 0..10);
    pair.b.run("set", &[&format!("nbd={}", pair.a.settings.nbd)]).refused();
    assert_critical(&pair.b, "NO_NBD_SOCKET");
    drop(squatter);
    wait_for_findings(&pair.b, &[]);
    pair.assert_level(&record);
}
