//! Returns the allocator's free memory to the system.

/// glibc keeps freed memory in the arena of the thread that allocated it, where no other thread reuses it.
pub fn release_free_heap() {
    #[cfg(target_env = "gnu")]
    // SAFETY: the call takes no pointer.
    unsafe {
        libc::malloc_trim(0);
    }
}
