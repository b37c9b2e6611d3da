//! The refusal that tells a client of release 0.1.0 to upgrade. Such a client cannot show a TLS alert's reason.

use std::io;

use crate::{FrameReader, FrameWriter};

pub(crate) const RETIRED_PROTOCOL_NAME: &[u8] = b"shardfold/1";
/// A frame that release 0.1.0 reads as a final error with this message.
const NOTICE_FRAME: &[u8] = b"\x46\0\0\0\0\0\x43this cluster needs shardfold 0.3.0 or later; upgrade shardfold here";

/// Sends the notice, and waits for the peer to close, because closing first could reset the connection.
pub(crate) async fn send_upgrade_notice((mut reader, mut writer): (FrameReader, FrameWriter)) -> io::Error {
    if writer.write_payload(NOTICE_FRAME).await.is_ok() {
        while reader.read_partial_payload(&mut [0; 64]).await.is_ok() {}
    }
    io::Error::new(io::ErrorKind::Unsupported, "the peer runs shardfold 0.1.0 and must be upgraded")
}
