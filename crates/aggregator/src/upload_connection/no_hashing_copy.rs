//! Replaces `hashing_copy` on the processors for which it has no code.

pub enum HashingCopy {}

impl HashingCopy {
    pub fn new(_block_bytes: usize) -> Option<Self> {
        None
    }

    pub fn append_part(&mut self, _block: &mut [u8], _offset: usize, _part: &[u8]) {
        match *self {}
    }

    pub fn finish_block(self, _block: &[u8]) -> u128 {
        match self {}
    }
}
