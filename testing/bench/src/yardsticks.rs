//! What twinvol is compared with: fio on the bare disk, nbdkit and QEMU.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use twinvol_rig::nbd::Address;
use twinvol_rig::{Process, run, tied_command};

use crate::load::{Endpoint, Latency};

/// Writes a whole file, so that the file system has nothing left to allocate.
pub(crate) fn prewrite(file: &Path, bytes: u64) {
    let options = ["--name=fill", "--rw=write", "--bs=1m", "--direct=1", "--end_fsync=1"];
    let mut fio = tied_command("fio");
    run(fio.args(options).arg(format!("--size={bytes}")).arg("--filename").arg(file)).ok();
}

/// Durable random 4 KiB writes into a pre-written file: their rate and latency.
pub(crate) fn fio(file: &Path, depth: usize, time: Duration) -> Result<(f64, Latency)> {
    fio_with(&[], file, depth, time)
}

fn fio_with(options: &[&str], file: &Path, depth: usize, time: Duration) -> Result<(f64, Latency)> {
    let mut fio = tied_command("fio");
    fio.args("--name=floor --output-format=json --thread --time_based --rw=randwrite".split(' '));
    fio.args("--bs=4k --direct=1 --sync=dsync --norandommap --randrepeat=0".split(' '));
    fio.arg("--lat_percentiles=1").args(options);
    fio.arg(if depth == 1 { "--ioengine=psync" } else { "--ioengine=io_uring" });
    fio.args([format!("--iodepth={depth}"), format!("--runtime={}ms", time.as_millis())]);
    let output = run(fio.arg("--filename").arg(file)).json();
    let writes = &output["jobs"][0]["write"];
    let number = |path: &str| writes.pointer(path).and_then(Value::as_f64).context("fio's output");
    let micros = |path: &str| number(&format!("/lat_ns/{path}")).map(|nanos| (nanos / 1e3).round());
    let latency = Latency {
        count: writes["total_ios"].as_u64().context("fio's output")?.try_into()?,
        p50: micros("percentile/50.000000")?,
        p99: micros("percentile/99.000000")?,
        p999: micros("percentile/99.900000")?,
        max: micros("max")?,
    };
    Ok((number("/iops")?, latency))
}

/// What one of two like jobs gets at depth 32, as each node of a pair on one disk does.
pub(crate) fn fio_beside_twin(files: &[PathBuf; 2], time: Duration) -> Result<(f64, Latency)> {
    fio_each(files, 4096, 32, time)
}

/// Like jobs at once, one on each file: what the first gets.
pub(crate) fn fio_each(
    files: &[PathBuf],
    bytes_each: u64,
    depth: usize,
    time: Duration,
) -> Result<(f64, Latency)> {
    let job = |file| fio_with(&[&format!("--bs={bytes_each}")], file, depth, time);
    thread::scope(|scope| {
        let jobs = Vec::from_iter(files.iter().map(|file| scope.spawn(move || job(file))));
        Ok(jobs.into_iter().map(twinvol_rig::join).collect::<Result<Vec<_>>>()?[0])
    })
}

/// MiB a second at which the disk reads one file while it writes another, as in a resync between
/// two nodes that share it: the slower of the two streams.
pub(crate) fn fio_copy(from: &Path, to: &Path, time: Duration) -> Result<f64> {
    fio_copying(Copying::InOrder, from, to, time)
}

/// How the source is read. The target is always written in order.
#[derive(Clone, Copy)]
pub(crate) enum Copying {
    InOrder,
    /// A block at a time.
    Scattered,
    /// The same, while each disk takes so many scattered writes a second.
    ScatteredBeside(u32),
}

/// The better of two runs. In the second the faster stream is held back, since it may take more of a
/// shared disk than a copy would.
pub(crate) fn fio_copying(how: Copying, from: &Path, to: &Path, time: Duration) -> Result<f64> {
    let rates = |most: u64| -> Result<[u64; 2]> {
        let mut fio = tied_command("fio");
        fio.args("--output-format=json --thread --time_based --norandommap".split(' '));
        fio.args(["--direct=1", "--ioengine=io_uring"]);
        fio.arg(format!("--runtime={}ms", time.as_millis() / 2));
        let mut job = |options: &str, file: &Path| {
            fio.arg("--name=copy").args(options.split(' ')).arg("--filename").arg(file);
        };
        let reads = match how {
            Copying::InOrder => "--rw=read --bs=1m --iodepth=4",
            _ => "--rw=randread --bs=4k --iodepth=256 --iodepth_batch=32",
        };
        job(&format!("{reads} --rate={most}"), from);
        job(&format!("--rw=write --bs=1m --iodepth=4 --sync=dsync --rate={most}"), to);
        if let Copying::ScatteredBeside(rate) = how {
            let options = format!("--rw=randwrite --bs=4k --iodepth=64 --rate_iops={rate}");
            [from, to].into_iter().for_each(|file| job(&options, file));
        }
        let output = run(&mut fio).json();
        let rate = |job: usize, way: &str| output["jobs"][job][way]["bw_bytes"].as_u64();
        Ok([rate(0, "read").context("fio's output")?, rate(1, "write").context("fio's output")?])
    };
    let [read, written] = rates(0)?;
    let [read_then, written_then] = rates(read.midpoint(written))?;
    Ok((read.min(written).max(read_then.min(written_then)) >> 10) as f64 / 1024.0)
}

/// An NBD server on loopback TCP, killed when dropped.
pub(crate) struct Server {
    pub endpoint: Endpoint,
    /// Where a mirror's second copy can be read.
    pub remote: Option<Endpoint>,
    port: u16,
    processes: Vec<Process>,
}

impl Server {
    /// Hands the server its listening socket as systemd would. QEMU 7.2 leaves Nagle's algorithm
    /// on, which stalls pipelined replies for 40 ms; this way its connections inherit TCP_NODELAY.
    pub(crate) fn start(command_line: &[&str], dir: &Path) -> Result<Server> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        rustix::net::sockopt::set_tcp_nodelay(&listener, true)?;
        let address = listener.local_addr()?;
        let mut command = tied_command("sh");
        command.args(["-c", r#"LISTEN_FDS=1 LISTEN_PID=$$ exec "$@" 3<&0 </dev/null"#, "sh"]);
        command.args(command_line).current_dir(dir).stdin(OwnedFd::from(listener));
        let processes = vec![Process::spawn(command)];
        let endpoint = Endpoint::at(Address::Tcp(address.to_string()).export(""));
        Ok(Server { endpoint, remote: None, port: address.port(), processes })
    }

    /// Stores nothing: the ceiling that the client and the transport set.
    pub(crate) fn nbdkit_null(size_bytes: u64) -> Result<Server> {
        Server::start(&["nbdkit", "null", &size_bytes.to_string()], Path::new("/"))
    }

    /// One copy in a pre-written file, every write durable before its reply.
    pub(crate) fn qemu_nbd(dir: &Path, size_bytes: u64) -> Result<Server> {
        prewrite(&dir.join("remote.img"), size_bytes);
        let line = "qemu-nbd -t -e 16 -f raw --cache=directsync --aio=native remote.img";
        Server::start(&line.split(' ').collect::<Vec<_>>(), dir)
    }

    /// Two copies, both durable before the reply: a write-blocking mirror job towards a qemu-nbd.
    /// Pre-written files are its best case; on sparse ones it is three times slower.
    pub(crate) fn qemu_mirror(dir: &Path, size_bytes: u64) -> Result<Server> {
        let remote = Server::qemu_nbd(dir, size_bytes)?;
        prewrite(&dir.join("local.img"), size_bytes);
        let line = format!(
            "qemu-storage-daemon \
             --blockdev file,node-name=local,filename=local.img,cache.direct=on,aio=native \
             --blockdev raw,node-name=volume,file=local \
             --blockdev nbd,node-name=remote,server.type=inet,server.host=127.0.0.1,server.port={} \
             --chardev socket,id=qmp,path=qmp.sock,server=on,wait=off --monitor qmp \
             --nbd-server addr.type=fd,addr.str=3 \
             --export nbd,id=volume,name=,node-name=volume,writable=on,writethrough=on",
            remote.port
        );
        let mut mirror = Server::start(&line.split(' ').collect::<Vec<_>>(), dir)?;
        mirror.processes.extend(remote.processes);
        mirror.remote = Some(remote.endpoint);
        mirror.endpoint.connect()?;

        let mut qmp = UnixStream::connect(dir.join("qmp.sock"))?;
        let mut replies = BufReader::new(qmp.try_clone()?).lines();
        let job = json!({"job-id": "mirror", "device": "volume", "target": "remote", "sync": "none",
                         "copy-mode": "write-blocking", "granularity": 4096});
        for (command, arguments) in [("qmp_capabilities", json!({})), ("blockdev-mirror", job)] {
            writeln!(qmp, "{}", json!({"execute": command, "arguments": arguments}))?;
            loop {
                let reply: Value = replies.next().context("QEMU hung up")??.parse()?;
                ensure!(reply.get("error").is_none(), "QEMU refused {command}: {reply}");
                if reply.get("return").is_some() {
                    break;
                }
            }
        }
        Ok(mirror)
    }

    pub(crate) fn cpu(&self) -> Result<Duration> {
        let cpu = |process: &Process| Ok(process.usage().context("a server has ended")?.cpu);
        self.processes.iter().map(cpu).sum()
    }
}
