//! A client that talks to a `Connection` through memory.

use bytes::{Buf, BufMut, Bytes, BytesMut};
use twinvol_nbd::{Connection, Event, Export, ProtocolError, Request, TlsPolicy};

pub(crate) const SIZE: u64 = 4 << 40;
pub(crate) const ACK: u32 = 1;
pub(crate) const ERR: u32 = 1 << 31;
pub(crate) const GO: u32 = 7;
pub(crate) const STRUCTURED_REPLY: u32 = 8;
pub(crate) const SET_CONTEXT: u32 = 10;
pub(crate) const BOTH_CONTEXTS: &[&str] = &["base:allocation", "x-twinvol:changed"];

pub(crate) fn exports() -> Vec<Export> {
    let export = |name: &str, read_only| Export {
        name: name.into(),
        description: format!("about {name}"),
        size_bytes: SIZE,
        read_only,
        multi_conn: true,
        dirty_bitmaps: Vec::new(),
    };
    vec![export("sales", false), export("copy", true)]
}

pub(crate) fn string(text: &str) -> Vec<u8> {
    [&u32::try_from(text.len()).unwrap().to_be_bytes(), text.as_bytes()].concat()
}

pub(crate) fn go(name: &str) -> Vec<u8> {
    [string(name), vec![0, 0]].concat()
}

pub(crate) fn queries(export: &str, queries: &[&str]) -> Vec<u8> {
    let mut body = string(export);
    body.put_u32(queries.len().try_into().unwrap());
    body.extend(queries.iter().flat_map(|query| string(query)));
    body
}

pub(crate) struct Client {
    pub(crate) server: Connection,
    pub(crate) sent: BytesMut,
}

impl Client {
    pub(crate) fn greeted(tls: TlsPolicy, flags: u32) -> Client {
        let mut client = Client { server: Connection::new(tls), sent: BytesMut::new() };
        assert_eq!(client.received(), b"NBDMAGICIHAVEOPT\0\x03"[..]);
        client.sent.put_u32(flags);
        client
    }

    pub(crate) fn new() -> Client {
        Client::greeted(TlsPolicy::Off, 3)
    }

    pub(crate) fn simple(export: &str) -> Client {
        let mut client = Client::new();
        assert_eq!(client.outcome(GO, &go(export)), ACK);
        client
    }

    pub(crate) fn structured(contexts: &[&str]) -> Client {
        let mut client = Client::new();
        assert_eq!(client.outcome(STRUCTURED_REPLY, &[]), ACK);
        assert_eq!(client.outcome(SET_CONTEXT, &queries("", contexts)), ACK);
        assert_eq!(client.outcome(GO, &go("sales")), ACK);
        client
    }

    /// The server opens whatever is asked for.
    pub(crate) fn poll(&mut self) -> Result<Event, ProtocolError> {
        let event = self.server.poll(&mut self.sent, &exports)?;
        if let Event::Opening(_) = event {
            self.server.open();
        }
        Ok(event)
    }

    pub(crate) fn received(&mut self) -> Bytes {
        let output = self.server.output();
        output.copy_to_bytes(output.remaining())
    }

    pub(crate) fn send_option(&mut self, option: u32, body: &[u8]) {
        self.sent.put_slice(b"IHAVEOPT");
        self.sent.put_u32(option);
        self.sent.put_u32(body.len().try_into().unwrap());
        self.sent.put_slice(body);
    }

    /// The kind and body of each reply to an option.
    pub(crate) fn ask(&mut self, option: u32, body: &[u8]) -> Vec<(u32, Bytes)> {
        self.send_option(option, body);
        self.poll().unwrap();
        self.replies(option)
    }

    pub(crate) fn replies(&mut self, option: u32) -> Vec<(u32, Bytes)> {
        let (mut bytes, mut replies) = (self.received(), Vec::new());
        while !bytes.is_empty() {
            assert_eq!((bytes.get_u64(), bytes.get_u32()), (0x3e889045565a9, option));
            let (kind, length) = (bytes.get_u32(), bytes.get_u32());
            replies.push((kind, bytes.split_to(length as usize)));
        }
        replies
    }

    pub(crate) fn outcome(&mut self, option: u32, body: &[u8]) -> u32 {
        self.ask(option, body).last().unwrap().0
    }

    pub(crate) fn send(&mut self, command: u16, flags: u16, cookie: u64, offset: u64, length: u32) {
        self.sent.put_u32(0x25609513);
        self.sent.put_u16(flags);
        self.sent.put_u16(command);
        self.sent.put_u64(cookie);
        self.sent.put_u64(offset);
        self.sent.put_u32(length);
    }

    pub(crate) fn request(&mut self) -> Request {
        match self.poll() {
            Ok(Event::Request(request)) => request,
            other => panic!("expected a request, got {other:?}"),
        }
    }

    pub(crate) fn needs(&mut self) -> usize {
        match self.poll() {
            Ok(Event::NeedInput(bytes)) => bytes,
            other => panic!("expected to need input, got {other:?}"),
        }
    }
}

pub(crate) fn simple_reply(cookie: u64, errno: u32) -> Vec<u8> {
    [&0x67446698_u32.to_be_bytes()[..], &errno.to_be_bytes(), &cookie.to_be_bytes()].concat()
}

pub(crate) fn chunk(cookie: u64, done: bool, kind: u16, body: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    bytes.put_u32(0x668e33ef);
    bytes.put_u16(done.into());
    bytes.put_u16(kind);
    bytes.put_u64(cookie);
    bytes.put_u32(body.len().try_into().unwrap());
    bytes.put_slice(body);
    bytes
}
