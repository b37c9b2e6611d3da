//! Fragmentation does not change a frame stream's messages, and each message survives re-encoding.
#![no_main]

use libfuzzer_sys::fuzz_target;
use serde::Serialize;
use serde::de::DeserializeOwned;
use shardfold_core::protocol::control::{Request, Response};
use shardfold_core::protocol::data::{DataRequest, UploadCommand, UploadReply};
use shardfold_transport::{FrameDecoder, MAX_CONTROL_MESSAGE_BYTES};

/// Returns the encoding of each message before the first error.
fn decode_stream<T: Serialize + DeserializeOwned>(mut stream: &[u8], fragment_bytes: usize) -> Vec<Vec<u8>> {
    let (mut decoder, mut messages, stream_bytes) = (FrameDecoder::default(), Vec::new(), stream.len());
    while let Ok(unfilled) = decoder.get_unfilled(MAX_CONTROL_MESSAGE_BYTES) {
        assert!(unfilled.len() <= stream_bytes.max(4096));
        if unfilled.is_empty() {
            let Ok(message) = decoder.take_message::<T>() else { break };
            let encoded = rmp_serde::to_vec_named(&message).unwrap();
            assert_eq!(rmp_serde::to_vec_named(&rmp_serde::from_slice::<T>(&encoded).unwrap()).unwrap(), encoded);
            messages.push(encoded);
        } else if stream.is_empty() {
            break;
        } else {
            let byte_count = unfilled.len().min(fragment_bytes).min(stream.len());
            unfilled[..byte_count].copy_from_slice(stream.split_off(..byte_count).unwrap());
            decoder.mark_filled(byte_count);
        }
    }
    messages
}

fn check_stream<T: Serialize + DeserializeOwned>(stream: &[u8], fragment_bytes: usize) {
    assert_eq!(decode_stream::<T>(stream, fragment_bytes), decode_stream::<T>(stream, usize::MAX));
}

fuzz_target!(|input: &[u8]| {
    let [selector, body @ ..] = input else { return };
    // Every second input is one well-framed body, so that mutations reach the message decoders.
    let framed = [&(body.len() as u32).to_le_bytes(), body].concat();
    let stream = if selector & 1 == 0 { &framed } else { body };
    let fragment_bytes = 1 + usize::from(selector >> 4);
    match (selector >> 1) & 7 {
        0 => check_stream::<DataRequest>(stream, fragment_bytes),
        1 => check_stream::<UploadCommand>(stream, fragment_bytes),
        2 => check_stream::<UploadReply>(stream, fragment_bytes),
        3..=5 => check_stream::<Request>(stream, fragment_bytes),
        _ => check_stream::<Response>(stream, fragment_bytes),
    }
});
