//! What somebody without a key can do to a node, and what the node's own user can do to root.

use std::fs;
use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::{MetadataExt, chown, lchown, symlink};
use std::path::Path;

use socket2::{Domain, Socket, Type};
use tempfile::TempDir;
use twinvol_rig::nbd::Address;
use twinvol_rig::{Node, PATIENCE, Process, Settings, Side, tied_command, wait_until};

use crate::support::*;

fn dial_as_a_stranger(address: &str) -> TcpStream {
    dial_from(77, address)
}

fn dial_from(host: u8, address: &str) -> TcpStream {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from(([127, 0, 0, host], 0)).into()).unwrap();
    socket.connect(&address.parse::<SocketAddr>().unwrap().into()).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.into()
}

#[test]
fn silent_connections_do_not_shut_monitoring_out() {
    let pair = depot().http().start();
    let mut silent = Vec::new();
    for _ in 0..4 {
        silent.extend((0..100).map(|_| dial_as_a_stranger(pair.a.settings.http.as_ref().unwrap())));
        assert_mentions(&http_get(&pair.a, "/metrics"), "twinvol_");
    }
}

/// Open: K54.
#[test]
#[should_panic = "the crowd has displaced it"]
fn callers_from_many_addresses_do_not_displace_a_slow_one() {
    let pair = depot().http().start();
    let address = pair.a.settings.http.as_ref().unwrap();
    let mut slow = dial_from(2, address);
    let _crowd = Vec::from_iter((3..100).map(|host| dial_from(host, address)));
    assert_mentions(&http_get(&pair.a, "/metrics"), "twinvol_");
    let asked = slow.write_all(b"GET /metrics HTTP/1.0\r\n\r\n");
    asked.and_then(|()| slow.read_exact(&mut [0])).expect("the crowd has displaced it");
}

/// K54. A guest has 5 s for its handshake, so one that is sent away later shows nothing.
#[test]
fn callers_from_many_addresses_do_not_displace_an_operator_who_has_called_before() {
    let fleet = Fleet::new();
    let _pair = fleet.enlist("york", depot());
    assert_eq!(fleet.json(&["status"]).0, 0);
    let (address, began) = (fleet.address("york"), std::time::Instant::now());
    let mut operator = TcpStream::connect(&address).unwrap();
    let mut crowd = Vec::from_iter((100..200).map(|host| dial_from(host, &address)));
    assert_eq!(crowd[1].read(&mut [0]).unwrap(), 0, "the older strangers are displaced");
    operator.set_nonblocking(true).unwrap();
    let has_stayed = operator.read(&mut [0]).is_err_and(|it| it.kind() == ErrorKind::WouldBlock);
    assert!(has_stayed || began.elapsed().as_secs() >= 5, "the crowd has displaced it");
}

/// K55.
#[test]
fn plain_nbd_on_loopback_is_closed_to_other_users() {
    let pair = depot().nbd_over_tcp().start();
    pair.a.run("snapshot", &["mon"]).ok();
    let read_as = |user: &str, export: &str| {
        let (mut read, uri) = (pair.a.command("setpriv"), pair.a.settings.nbd.export(export));
        read.args(["--reuid", user, "qemu-io", "-r", "-fraw", "-cread 0 4k", &uri.to_string()]);
        twinvol_rig::run(&mut read)
    };
    let by_id = format!("copy-{}", pair.a.status()["snapshots"][0]["id"].as_str().unwrap());
    for export in ["", "depot.ro", "depot@now", "depot@mon", &by_id] {
        let stranger = read_as("65534", export);
        assert_ne!(stranger.code, Some(0), "another user has read the volume");
        assert_mentions(&stranger.stderr, "nbd_insecure");
        read_as("0", export).ok();
    }
    pair.a.run("set", &["nbd_insecure=true"]).ok();
    read_as("65534", "depot.ro").ok();
    pair.a.run("set", &["nbd_insecure=false"]).ok();
    read_as("65534", "depot.ro").refused();
}

#[test]
fn a_strangers_alert_is_not_taken_for_the_peers_refusal() {
    let pair = depot().start();
    pair.b.stop();
    let mut stranger = dial_as_a_stranger(&pair.a.settings.listen);
    // In TLS: "certificate unknown".
    stranger.write_all(&[21, 3, 3, 0, 2, 2, 46]).unwrap();
    wait_until("it is logged", || pair.a.log().contains("no link with 127.0.0.77"));
    let health = pair.a.run("health", &[]).stdout;
    assert!(!health.contains("LINK_REFUSED"), "{health}");
}

fn tls_hello() -> Vec<u8> {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut openssl = tied_command("openssl");
    openssl.args(["s_client", "-quiet", "-connect", &listener.local_addr().unwrap().to_string()]);
    let _client = Process::spawn(openssl);
    let (mut socket, mut hello) = (listener.accept().unwrap().0, vec![0; 5]);
    socket.read_exact(&mut hello).unwrap();
    let length = u16::from_be_bytes([hello[3], hello[4]]);
    socket.take(length.into()).read_to_end(&mut hello).unwrap();
    hello
}

/// Each costs the node a signature. It counts them, since a time would depend on the machine.
#[test]
fn a_sale_does_not_wait_for_a_flood_of_tls_hellos() {
    const STRANGERS: usize = 500;
    let pair = depot().nbd_over_tcp().config(NEVER_GIVE_UP).init();
    let [key, certificate] = ["key.pem", "cert.pem"].map(|name| pair.scratch().join(name));
    let (key, certificate) = (text(&key), text(&certificate));
    let new = "req -x509 -newkey rsa:4096 -nodes -subj /CN=depot -keyout".split(' ');
    tool("openssl", &Vec::from_iter(new.chain([key, "-out", certificate])));
    pair.a.configure(&format!(
        "[nbd_tls]\nkey = '{key}'\ncertificate = '{certificate}'\nclient_ca = '{certificate}'"
    ));
    pair.start();
    pair.wait_for("connected");
    let (hello, mut till, mut record) = (tls_hello(), pair.b.client(), Record::default());

    let mut strangers = Vec::from_iter(
        (0..STRANGERS).map(|_| dial_as_a_stranger(&pair.a.settings.nbd.to_string())),
    );
    for stranger in &mut strangers {
        // The flags, and then the option STARTTLS.
        stranger.write_all(b"\0\0\0\x03IHAVEOPT\0\0\0\x05\0\0\0\0").unwrap();
    }
    strangers.iter_mut().for_each(|it| it.read_exact(&mut [0; 18 + 20]).unwrap());
    assert!(pair.a.pause());
    strangers.iter_mut().for_each(|it| it.write_all(&hello).unwrap());
    record.send(&mut till, [0]).unwrap();
    pair.a.resume();
    record.receive(&mut till, 1).unwrap();
    assert!(pair.a.pause());
    let answered = strangers.iter().filter(|it| {
        it.set_nonblocking(true).unwrap();
        it.peek(&mut [0]).is_ok()
    });
    let answered = answered.count();
    pair.a.resume();
    assert!(answered < STRANGERS, "the sale waited for all {answered} hellos");
}

/// A node whose user has been broken into, and a directory that only root may touch.
fn broken_into(like: &Node, home: &Path) -> (Node, TempDir) {
    chown(home, Some(NOBODY), Some(NOBODY)).unwrap();
    let nbd = Address::Unix(home.join("nbd"));
    let node = Node::new(Settings { dir: home.join("depot"), nbd, ..like.settings.clone() });
    node.init();
    let roots = TempDir::with_prefix("twinvol-roots-").unwrap();
    tool("chmod", &["700", text(roots.path())]);
    (node, roots)
}

fn plant(link: &Path, to: &Path) {
    let _ = fs::remove_file(link).or_else(|_| fs::remove_dir_all(link));
    symlink(to, link).unwrap();
    lchown(link, Some(NOBODY), Some(NOBODY)).unwrap();
}

#[test]
fn root_neither_makes_nor_gives_away_a_file_through_a_link_of_the_nodes_user() {
    let (pair, home) = (depot().init(), TempDir::with_prefix("twinvol-home-").unwrap());
    let (node, roots) = broken_into(&pair.a, home.path());
    let (dir, image) = (&node.settings.dir, pair.scratch().join("image"));

    plant(&dir.join("lock"), &roots.path().join("nologin"));
    node.run("audit", &[]);
    node.run("copies", &[]);
    node.run("export", &[text(&image)]);
    assert_eq!(fs::read_dir(roots.path()).unwrap().count(), 0, "root made a file");

    // What root read through this link would be written back as a file that the user can read.
    let secret = roots.path().join("secret.toml");
    fs::write(&secret, fs::read_to_string(node.config_file()).unwrap() + "# a secret\n").unwrap();
    plant(&dir.join("twinvol.toml"), &secret);
    let mut add_operator = tied_command(BINARY);
    add_operator.args(["operator", "add", text(dir), "kim", pair.key(Side::B)]);
    twinvol_rig::run(&mut add_operator).refused();
    node.run("trust", &[pair.key(Side::B)]).refused();
    assert!(dir.join("twinvol.toml").is_symlink());

    plant(dir, roots.path());
    node.try_init().refused();
    assert_eq!(fs::read_dir(roots.path()).unwrap().count(), 1, "root made a node");

    fs::remove_file(secret).unwrap();
    Node::new(Settings { dir: dir.join(""), ..node.settings.clone() }).try_init().refused();
    assert_eq!(roots.path().metadata().unwrap().uid(), 0, "root gave its directory away");
}
