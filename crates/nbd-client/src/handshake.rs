//! Fixed newstyle negotiation, ending with `NBD_OPT_GO`.

use std::io::{Read, Write};

use crate::stream::read_array;
use crate::{Error, Result, Stream};

const GREETING: &[u8; 16] = b"NBDMAGICIHAVEOPT";
const OPTION_MAGIC: &[u8; 8] = b"IHAVEOPT";
const OPTION_REPLY_MAGIC: u64 = 0x0003_e889_0455_65a9;
const FIXED_NEWSTYLE: u16 = 1;
const OPT_GO: u32 = 7;
const REP_ACK: u32 = 1;
const REP_INFO: u32 = 3;
const REP_ERROR_BIT: u32 = 1 << 31;
const INFO_EXPORT: u16 = 0;
const FLAG_READ_ONLY: u16 = 1 << 1;
const MAX_OPTION_REPLY_BYTES: u32 = 64 << 10;

pub(crate) struct Export {
    pub(crate) size_bytes: u64,
    pub(crate) flags: u16,
    pub(crate) read_only: bool,
}

pub(crate) fn negotiate(stream: &mut Stream, name: &str) -> Result<Export> {
    if read_array(stream)? != *GREETING
        || u16::from_be_bytes(read_array(stream)?) & FIXED_NEWSTYLE == 0
    {
        return Err(Error::Protocol("no fixed newstyle greeting"));
    }
    let name_bytes = u32::try_from(name.len()).map_err(|_| Error::BadUri(name.to_owned()))?;
    let no_info_requests = 0u16.to_be_bytes();
    let go = [
        &u32::from(FIXED_NEWSTYLE).to_be_bytes()[..],
        OPTION_MAGIC,
        &OPT_GO.to_be_bytes(),
        &(4 + name_bytes + 2).to_be_bytes(),
        &name_bytes.to_be_bytes(),
        name.as_bytes(),
        &no_info_requests,
    ];
    stream.write_all(&go.concat())?;

    let mut export = None;
    loop {
        let (code, payload) = option_reply(stream)?;
        let mut payload = payload.as_slice();
        if code == REP_ACK {
            return export.ok_or(Error::Protocol("the export was accepted but not described"));
        } else if code & REP_ERROR_BIT != 0 {
            return Err(Error::Refused { code, message: String::from_utf8_lossy(payload).into() });
        } else if code == REP_INFO && u16::from_be_bytes(read_array(&mut payload)?) == INFO_EXPORT {
            let size_bytes = u64::from_be_bytes(read_array(&mut payload)?);
            let flags = u16::from_be_bytes(read_array(&mut payload)?);
            export = Some(Export { size_bytes, flags, read_only: flags & FLAG_READ_ONLY != 0 });
        }
    }
}

fn option_reply(stream: &mut Stream) -> Result<(u32, Vec<u8>)> {
    let magic = u64::from_be_bytes(read_array(stream)?);
    let option = u32::from_be_bytes(read_array(stream)?);
    let code = u32::from_be_bytes(read_array(stream)?);
    let length = u32::from_be_bytes(read_array(stream)?);
    if magic != OPTION_REPLY_MAGIC || option != OPT_GO || length > MAX_OPTION_REPLY_BYTES {
        return Err(Error::Protocol("a malformed option reply"));
    }
    let mut payload = vec![0; length as usize];
    stream.read_exact(&mut payload)?;
    Ok((code, payload))
}
