//! A real S3 server, and a wide-area link to it. Both ends are network namespaces with no other way out.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use tempfile::TempDir;
use twinvol_rig::{Link, Process, Side, run, wait_until};

use super::{BINARY, text};

const MANUAL: &str = include_str!("../../../docs/head-office.md");
const SECRET: &str = "a-secret-of-the-store";

pub(crate) struct HeadOffice {
    server: Option<Process>,
    /// Depots are on side A.
    pub(crate) link: Link,
    files: TempDir,
    scheme: &'static str,
}

/// Where `make test` installs it, or else on the path.
fn program(name: &str) -> PathBuf {
    let installed = Path::new(BINARY).with_file_name("../tools/minio/bin").join(name);
    if installed.exists() { installed } else { name.into() }
}

impl HeadOffice {
    /// With the bucket `depots`, and the user `york`, who has the manual's rights.
    pub(crate) fn start() -> HeadOffice {
        HeadOffice::start_in(&std::env::temp_dir())
    }

    pub(crate) fn start_in(folder: &Path) -> HeadOffice {
        let files = TempDir::with_prefix_in("twinvol-s3-", folder).unwrap();
        let mut office = HeadOffice { server: None, link: Link::new(), files, scheme: "http" };
        office.start_server();
        let policy = office.files.path().join("policy.json");
        fs::write(&policy, HeadOffice::manuals("json")).unwrap();
        office.mc(&["mb", "hq/depots"]);
        office.mc(&["admin", "user", "add", "hq", "york", SECRET]);
        office.mc(&["admin", "policy", "create", "hq", "depot", text(&policy)]);
        office.mc(&["admin", "policy", "attach", "hq", "depot", "--user", "york"]);
        office
    }

    /// Its block of code in that language.
    pub(crate) fn manuals(language: &str) -> &'static str {
        let (_, rest) = MANUAL.split_once(&format!("```{language}\n")).unwrap();
        rest.split_once("```").unwrap().0
    }

    /// From now on the server speaks only HTTPS. Returns the file of the authority that vouches for it.
    pub(crate) fn turn_to_https(&mut self) -> PathBuf {
        let folder = self.files.path().join(".minio/certs");
        fs::create_dir_all(&folder).unwrap();
        let new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 1";
        let script = format!(
            "{new} -subj /CN=office -keyout ../ca.key -out ../ca.pem && \
             {new} -subj /CN=store -keyout private.key -out public.crt -CA ../ca.pem -CAkey ../ca.key \
             -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:{}",
            Link::HOSTS[1]
        );
        run(Command::new("sh").args(["-c", &script]).current_dir(&folder)).ok();
        self.kill_server();
        self.scheme = "https";
        self.start_server();
        folder.with_file_name("ca.pem")
    }

    pub(crate) fn start_server(&mut self) {
        let mut server = self.command(Side::B, &program("minio"));
        server
            .args(["server", "--quiet", "--address", ":9000"])
            .arg(self.files.path().join("data"));
        server.envs([("MINIO_ROOT_USER", "office"), ("MINIO_ROOT_PASSWORD", SECRET)]);
        server.envs([("MINIO_BROWSER", "off"), ("MINIO_UPDATE", "off"), ("GOMAXPROCS", "2")]);
        server.stdout(Stdio::null());
        self.server = Some(Process::spawn(server));
        wait_until("the S3 server is ready", || {
            assert_eq!(self.server.as_mut().unwrap().exit_status(), None, "run scripts/need-minio");
            [&["ls", "hq"][..], &["admin", "user", "list", "hq"]]
                .iter()
                .all(|it| run(self.client().args(*it)).succeeded())
        });
    }

    pub(crate) fn kill_server(&mut self) {
        self.server = None;
    }

    /// With nothing of this machine's environment, which may name a proxy or have credentials.
    pub(crate) fn command(&self, side: Side, program: &Path) -> Command {
        let mut command = self.link.namespace(side).command(program);
        command.env_clear().env("PATH", std::env::var_os("PATH").unwrap());
        command.env("HOME", self.files.path()).env("TMPDIR", self.files.path());
        command
    }

    fn client(&self) -> Command {
        let mut command = self.command(Side::B, &program("mc"));
        let scheme = self.scheme;
        command.env("MC_HOST_hq", format!("{scheme}://office:{SECRET}@127.0.0.1:9000"));
        command.env("MC_HOST_york", format!("{scheme}://york:{SECRET}@127.0.0.1:9000"));
        command.env("MC_INSECURE", "true");
        command
    }

    /// The stock client. The store is `hq` to head office, and `york` with the depot's key.
    #[track_caller]
    pub(crate) fn mc(&self, arguments: &[&str]) -> String {
        self.try_mc(arguments).ok()
    }

    pub(crate) fn try_mc(&self, arguments: &[&str]) -> twinvol_rig::Output {
        run(self.client().args(arguments))
    }

    /// `twinvol` at the depot, with only what its node has saved.
    pub(crate) fn at_depot(&self, arguments: &[&str]) -> Command {
        let mut command = self.command(Side::A, BINARY.as_ref());
        command.args(arguments);
        command
    }

    /// The same, with that user's credentials.
    pub(crate) fn at_depot_as(&self, user: &str, arguments: &[&str]) -> Command {
        self.signed_in(self.at_depot(arguments), user)
    }

    /// `twinvol backup` at head office.
    pub(crate) fn backup(&self, arguments: &[&str]) -> twinvol_rig::Output {
        run(self
            .signed_in(self.command(Side::B, BINARY.as_ref()), "office")
            .arg("backup")
            .args(arguments))
    }

    /// All that has reached head office over the link, with the packets' headers.
    pub(crate) fn received_bytes(&self) -> u64 {
        let table = self
            .link
            .namespace(Side::B)
            .enter(|| fs::read_to_string("/proc/thread-self/net/dev").unwrap());
        table.split_once("fibre:").unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
    }

    fn signed_in(&self, mut command: Command, user: &str) -> Command {
        command.env("AWS_ENDPOINT_URL", format!("{}://{}:9000", self.scheme, Link::HOSTS[1]));
        command.envs([("AWS_ACCESS_KEY_ID", user), ("AWS_SECRET_ACCESS_KEY", SECRET)]);
        command
    }
}
