//! Keeps the index of SQLite's write-ahead log on the heap. SQLite would map it from a file, where a failed
//! read or a full disk raises SIGBUS (journal/catalog-on-disk.md).

#![allow(unsafe_code)]

use std::{
    cell::Cell,
    ffi::{c_int, c_void},
    ops::Deref,
    ptr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst, fence},
    },
};

use parking_lot::Mutex;
use rusqlite::{Connection, ffi};

const LOCK_COUNT: usize = ffi::SQLITE_SHM_NLOCK as usize;

/// What the connections to one database share.
#[derive(Default)]
pub(crate) struct LogIndex {
    /// SQLite writes to them through pointers, so none is freed before the index.
    regions: Mutex<Vec<Arc<[AtomicU64]>>>,
    /// For each lock, the number of connections that hold it, and whether that is exclusively.
    locks: Mutex<[(usize, bool); LOCK_COUNT]>,
}

/// SQLite's pointer to `methods` also leads to the other fields.
#[repr(C)]
struct FileMethods {
    methods: ffi::sqlite3_io_methods,
    index: Arc<LogIndex>,
    held_locks: [Cell<bool>; LOCK_COUNT],
}

/// A connection that uses a [`LogIndex`].
pub(crate) struct IndexedConnection {
    connection: Connection,
    /// Dropped after `connection`, which points to it.
    _methods: Arc<FileMethods>,
}

// SAFETY: only the thread that uses `connection` reaches `_methods`, which has no other owner.
unsafe impl Send for IndexedConnection {}

impl Deref for IndexedConnection {
    type Target = Connection;

    fn deref(&self) -> &Connection {
        &self.connection
    }
}

impl IndexedConnection {
    /// `connection` must be to a file, and may not have run a statement yet.
    pub fn new(connection: Connection, index: Arc<LogIndex>) -> Self {
        let mut file = ptr::null_mut::<ffi::sqlite3_file>();
        // SAFETY: the handle is open, and this operation writes one pointer to its argument.
        let status = unsafe {
            let (operation, argument) = (ffi::SQLITE_FCNTL_FILE_POINTER, (&raw mut file).cast());
            ffi::sqlite3_file_control(connection.handle(), c"main".as_ptr(), operation, argument)
        };
        assert_eq!(status, ffi::SQLITE_OK, "a connection has a main database");
        // SAFETY: the file lives as long as `connection`, which no other thread uses.
        let file = unsafe { &mut *file };
        // SAFETY: an open file's methods are a static table.
        let original = unsafe { file.pMethods.as_ref() }.expect("the database file is open");
        #[allow(
            clippy::arc_with_non_send_sync,
            reason = "moving a Box invalidates its pointers"
        )]
        let methods = Arc::new(FileMethods {
            methods: ffi::sqlite3_io_methods {
                xShmMap: Some(map_region),
                xShmLock: Some(change_locks),
                xShmBarrier: Some(order_accesses),
                xShmUnmap: Some(release_index),
                ..*original
            },
            index,
            held_locks: Default::default(),
        });
        file.pMethods = Arc::as_ptr(&methods).cast();
        Self {
            connection,
            _methods: methods,
        }
    }
}

/// # Safety
/// `file` must be that of an [`IndexedConnection`] that outlives the result.
unsafe fn get_methods<'a>(file: *mut ffi::sqlite3_file) -> &'a FileMethods {
    // SAFETY: `IndexedConnection::new` has set this pointer.
    unsafe { &*(*file).pMethods.cast() }
}

unsafe extern "C" fn map_region(
    file: *mut ffi::sqlite3_file,
    region_index: c_int,
    region_size: c_int,
    may_extend: c_int,
    address: *mut *mut c_void,
) -> c_int {
    // SAFETY: SQLite passes the file whose method this is.
    let mut regions = unsafe { get_methods(file) }.index.regions.lock();
    while may_extend != 0 && regions.len() <= region_index as usize {
        let word_count = (region_size as usize).div_ceil(size_of::<AtomicU64>());
        regions.push((0..word_count).map(|_| AtomicU64::new(0)).collect());
    }
    let region = regions.get(region_index as usize);
    // SAFETY: `address` is an output argument, and atomics may be written through a shared pointer.
    unsafe { *address = region.map_or(ptr::null_mut(), |words| words.as_ptr().cast_mut().cast()) };
    ffi::SQLITE_OK
}

unsafe extern "C" fn change_locks(
    file: *mut ffi::sqlite3_file,
    first_index: c_int,
    count: c_int,
    flags: c_int,
) -> c_int {
    // SAFETY: SQLite passes the file whose method this is.
    let methods = unsafe { get_methods(file) };
    let range = first_index as usize..(first_index + count) as usize;
    let mut locks = methods.index.locks.lock();
    let (locks, held_locks) = (&mut locks[range.clone()], &methods.held_locks[range]);
    let is_acquired = flags & ffi::SQLITE_SHM_LOCK != 0;
    let is_exclusive = flags & ffi::SQLITE_SHM_EXCLUSIVE != 0;
    let has_conflict =
        (locks.iter().zip(held_locks)).any(|((holder_count, exclusive), is_held)| {
            *holder_count > usize::from(is_held.get()) && (is_exclusive || *exclusive)
        });
    if is_acquired && has_conflict {
        return ffi::SQLITE_BUSY;
    }
    for ((holder_count, exclusive), is_held) in locks.iter_mut().zip(held_locks) {
        *holder_count -= usize::from(is_held.replace(is_acquired));
        if is_acquired {
            (*holder_count, *exclusive) = (*holder_count + 1, is_exclusive);
        }
    }
    ffi::SQLITE_OK
}

extern "C" fn order_accesses(_: *mut ffi::sqlite3_file) {
    fence(SeqCst);
}

unsafe extern "C" fn release_index(file: *mut ffi::sqlite3_file, _must_delete: c_int) -> c_int {
    // SAFETY: SQLite passes the file whose method this is.
    unsafe { change_locks(file, 0, ffi::SQLITE_SHM_NLOCK, ffi::SQLITE_SHM_UNLOCK) }
}
