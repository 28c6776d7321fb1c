//! Opening the volume where that may be refused, and as a process that can die.

use std::os::fd::OwnedFd;
use std::process::Stdio;
use std::time::Duration;

use socket2::{Domain, Socket, Type};
use twinvol_rig::nbd::{self, Address, Client, Stream};
use twinvol_rig::{Node, PATIENCE, Process, tied_command};

/// Opens the writable export, or returns the reason that came with the refusal. One or the other
/// is due within 10 s, and a busy machine gets a second more.
#[track_caller]
pub(crate) fn try_open(node: &Node) -> Result<Client, String> {
    match node.connect(&node.uri(), Duration::from_secs(11)) {
        Ok(client) => Ok(client),
        Err(nbd::Error::Refused { message, .. }) => Err(message),
        Err(error) => panic!("{} neither opened nor refused: {error}", node.settings.name),
    }
}

/// The process by which a node knows a local client. It connects a socket that the test then uses,
/// as `nbd-client` does for the kernel, so the test's record outlives it. Dropping it kills it.
pub(crate) struct LocalProcess {
    _process: Process,
}

impl LocalProcess {
    #[track_caller]
    pub(crate) fn open(node: &Node) -> (LocalProcess, Client) {
        match LocalProcess::try_open(node) {
            Ok(opened) => opened,
            Err(error) => panic!("opening the volume on {}: {error}", node.settings.name),
        }
    }

    pub(crate) fn try_open(node: &Node) -> nbd::Result<(LocalProcess, Client)> {
        let (process, [stream, _]) = LocalProcess::connect(node, &["0"]);
        Ok((process, Client::over(stream, "")?))
    }

    #[track_caller]
    pub(crate) fn open_twice(node: &Node) -> (LocalProcess, [Client; 2]) {
        let (process, streams) = LocalProcess::connect(node, &["0", "2"]);
        (process, streams.map(|stream| Client::over(stream, "").expect("the volume opens")))
    }

    /// The process gets two sockets, as its descriptors 0 and 2, and connects those that are named.
    fn connect(node: &Node, descriptors: &[&str]) -> (LocalProcess, [Stream; 2]) {
        let Address::Unix(path) = &node.settings.nbd else { panic!("it needs a Unix socket") };
        let sockets = [(); 2].map(|()| Socket::new(Domain::UNIX, Type::STREAM, None).unwrap());
        let script = "import signal, socket, sys\n\
                      for fd in sys.argv[2:]: s = socket.socket(fileno=int(fd)); s.connect(sys.argv[1]); s.close()\n\
                      print(flush=True); signal.pause()";
        let (mut connected, output) = std::io::pipe().unwrap();
        let mut command = tied_command("/usr/bin/python3");
        command.args(["-S", "-c", script]).arg(path).args(descriptors).stdout(output);
        let [first, second] =
            sockets.each_ref().map(|it| Stdio::from(OwnedFd::from(it.try_clone().unwrap())));
        command.stdin(first).stderr(second);
        let process = LocalProcess { _process: Process::spawn(command) };
        std::io::Read::read_exact(&mut connected, &mut [0]).expect("it has connected");

        let streams = sockets.map(|socket| Stream::Unix(socket.into()));
        streams.iter().for_each(|stream| stream.set_timeout(PATIENCE).unwrap());
        (process, streams)
    }
}
