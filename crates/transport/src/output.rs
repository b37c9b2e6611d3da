//! The destination of one read's plaintext.

pub(crate) enum Output<'a> {
    /// Whole records are decrypted into it, so the bytes after those read may be overwritten.
    Buffer(&'a mut [u8]),
    /// Records are decrypted in place, which saves a copy for a caller that divides them among its own buffers.
    Callback { max_bytes: usize, handle_bytes: &'a mut dyn FnMut(&[u8]) },
}

impl Output<'_> {
    pub fn get_length(&self) -> usize {
        match self {
            Self::Buffer(buffer) => buffer.len(),
            Self::Callback { max_bytes, .. } => *max_bytes,
        }
    }

    pub fn limit_length(self, limit: usize) -> Self {
        let max_bytes = limit.min(self.get_length());
        match self {
            Self::Buffer(buffer) => Self::Buffer(&mut buffer[..max_bytes]),
            Self::Callback { handle_bytes, .. } => Self::Callback { max_bytes, handle_bytes },
        }
    }

    /// Returns the memory for the bytes from `offset` on. A callback has none.
    pub fn get_buffer(&mut self, offset: usize) -> &mut [u8] {
        match self {
            Self::Buffer(buffer) => &mut buffer[offset..],
            Self::Callback { .. } => &mut [],
        }
    }

    /// Takes the prefix of `bytes` that fits after `offset`, and returns its length.
    pub fn write_bytes(&mut self, offset: usize, bytes: &[u8]) -> usize {
        let bytes = &bytes[..bytes.len().min(self.get_length() - offset)];
        match self {
            Self::Buffer(buffer) => buffer[offset..][..bytes.len()].copy_from_slice(bytes),
            Self::Callback { handle_bytes, .. } => handle_bytes(bytes),
        }
        bytes.len()
    }
}
