//! The global allocator: mimalloc behind a per-thread LIFO cache.
//!
//! mimalloc reuses a freed block only after the rest of its page's free list, so a thread's temporary
//! allocations cycle through megabytes and miss the CPU's caches. This cache returns the block that
//! was freed last (journal/request-path.md).

#![allow(unsafe_code)]

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    ptr,
};

use mimalloc::MiMalloc;

/// The alignment of all cached blocks, and the distance between the small size classes.
const BLOCK_ALIGNMENT: usize = 16;
/// Above this size, there are four size classes for each power of two, as in mimalloc.
const MAX_LINEAR_SIZE: usize = 128;
const MAX_CACHED_SIZE: usize = 32 << 10;
const CLASS_COUNT: usize = SizeClass::from_size(MAX_CACHED_SIZE).index + 1;
/// The most bytes that a thread caches in one size class.
const CLASS_CAPACITY: usize = 32 << 10;

#[derive(Clone, Copy)]
struct SizeClass {
    index: usize,
    block_size: usize,
}

impl SizeClass {
    /// `size` is in `1..=MAX_CACHED_SIZE`.
    #[inline]
    const fn from_size(size: usize) -> Self {
        let last_offset = size - 1;
        let shift = (last_offset | (MAX_LINEAR_SIZE - 1)).ilog2() - 2;
        let step_count = last_offset >> shift;
        Self {
            index: 4 * (shift - BLOCK_ALIGNMENT.ilog2()) as usize + step_count,
            block_size: (step_count + 1) << shift,
        }
    }

    /// Returns `None` if blocks of `layout` are not cached.
    #[inline]
    fn from_layout(layout: Layout) -> Option<Self> {
        ((1..=MAX_CACHED_SIZE).contains(&layout.size()) && layout.align() <= BLOCK_ALIGNMENT)
            .then(|| Self::from_size(layout.size()))
    }

    #[inline]
    fn get_layout(self) -> Layout {
        // SAFETY: the alignment is a power of two, and `block_size` is at most `MAX_CACHED_SIZE`.
        unsafe { Layout::from_size_align_unchecked(self.block_size, BLOCK_ALIGNMENT) }
    }
}

/// The free blocks of one size class. Each begins with a pointer to the next.
struct FreeList {
    head: Cell<*mut u8>,
    /// In bytes. It is zero outside [`run_with_thread_cache`].
    spare_capacity: Cell<usize>,
}

impl FreeList {
    #[inline]
    fn pop_block(&self, class: SizeClass) -> Option<*mut u8> {
        let block = Some(self.head.get()).filter(|block| !block.is_null())?;
        // SAFETY: the list owns `block`, and `try_push_block` has written its first word.
        self.head.set(unsafe { block.cast::<*mut u8>().read() });
        (self.spare_capacity).update(|capacity| capacity + class.block_size);
        Some(block)
    }

    /// # Safety
    /// `block` was allocated for `class`, which is this list's, and is not used if this returns true.
    #[inline]
    unsafe fn try_push_block(&self, block: *mut u8, class: SizeClass) -> bool {
        let Some(capacity) = self.spare_capacity.get().checked_sub(class.block_size) else {
            return false;
        };
        self.spare_capacity.set(capacity);
        // SAFETY: the size and the alignment of every block are at least those of a pointer.
        unsafe { block.cast::<*mut u8>().write(self.head.replace(block)) };
        true
    }
}

thread_local! {
    // It has no destructor, so it neither allocates nor becomes inaccessible.
    static FREE_LISTS: [FreeList; CLASS_COUNT] = const {
        [const { FreeList { head: Cell::new(ptr::null_mut()), spare_capacity: Cell::new(0) } }; CLASS_COUNT]
    };
}

/// Enables the current thread's cache, of at most 1.3 MB, until `function` returns or unwinds.
pub fn run_with_thread_cache<T>(function: impl FnOnce() -> T) -> T {
    struct Guard;
    impl Drop for Guard {
        fn drop(&mut self) {
            reset_thread_cache(0);
        }
    }
    reset_thread_cache(CLASS_CAPACITY);
    let _guard = Guard;
    function()
}

/// Frees the cached blocks, and gives each size class `capacity` bytes.
fn reset_thread_cache(capacity: usize) {
    let mut size = 1;
    while size <= MAX_CACHED_SIZE {
        let class = SizeClass::from_size(size);
        FREE_LISTS.with(|lists| {
            while let Some(block) = lists[class.index].pop_block(class) {
                // SAFETY: `alloc` got the block from mimalloc with this layout.
                unsafe { MiMalloc.dealloc(block, class.get_layout()) };
            }
            lists[class.index].spare_capacity.set(capacity);
        });
        size = class.block_size + 1;
    }
}

pub struct CachingAllocator;

// SAFETY: on every thread, a layout with a size class gets a mimalloc block of that class's layout. So
// any thread can cache the block, and return it for any layout of the class.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = SizeClass::from_layout(layout);
        class
            .and_then(|class| FREE_LISTS.with(|lists| lists[class.index].pop_block(class)))
            // SAFETY: the size is not zero, by the caller's guarantee.
            .unwrap_or_else(|| unsafe {
                MiMalloc.alloc(class.map_or(layout, SizeClass::get_layout))
            })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = SizeClass::from_layout(layout);
        // SAFETY: the caller gives up `block`, which was allocated for `layout`.
        unsafe {
            if !class.is_some_and(|class| {
                FREE_LISTS.with(|lists| lists[class.index].try_push_block(block, class))
            }) {
                MiMalloc.dealloc(block, class.map_or(layout, SizeClass::get_layout));
            }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's guarantee is that of both calls, and a block has `layout.size()` bytes.
        unsafe {
            if SizeClass::from_layout(layout).is_none() {
                return MiMalloc.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `new_size` gives a valid layout, and gives up `block` on
        // success. The two blocks are distinct, and both have the copied length.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match [layout, new_layout].map(SizeClass::from_layout) {
                [None, None] => MiMalloc.realloc(block, layout, new_size),
                [Some(class), Some(new_class)] if class.index == new_class.index => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

/// Returns free pages to the kernel. mimalloc otherwise does that only during later allocations. Blocks.
pub fn release_free_memory() {
    mimalloc::collect(true);
}

#[cfg(test)]
mod tests {
    use std::{hint::black_box, sync::mpsc, thread};

    use super::*;

    #[global_allocator]
    static ALLOCATOR: CachingAllocator = CachingAllocator;

    fn count_nonempty_lists() -> usize {
        FREE_LISTS.with(|lists| {
            lists
                .iter()
                .filter(|list| !list.head.get().is_null())
                .count()
        })
    }

    #[test]
    fn size_classes_are_contiguous_and_contain_their_sizes() {
        let mut previous = SizeClass::from_size(1);
        assert_eq!((previous.index, previous.block_size), (0, BLOCK_ALIGNMENT));
        for size in 2..=MAX_CACHED_SIZE {
            let class = SizeClass::from_size(size);
            let is_new = size > previous.block_size;
            assert_eq!(class.index, previous.index + usize::from(is_new));
            assert!(is_new || class.block_size == previous.block_size);
            assert!((size..size + BLOCK_ALIGNMENT.max(size / 4 + 1)).contains(&class.block_size));
            previous = class;
        }
    }

    #[test]
    fn last_freed_block_is_reused_and_zeroed() {
        run_with_thread_cache(|| {
            let block = black_box(vec![1u8; 100]);
            let address = block.as_ptr().addr();
            drop(block);
            let zeroed = black_box(vec![0u8; 110]);
            assert_eq!(zeroed.as_ptr().addr(), address);
            assert!(zeroed.iter().all(|byte| *byte == 0));
        });
        drop(black_box(vec![1u8; 100]));
        assert_eq!(count_nonempty_lists(), 0);
    }

    #[test]
    fn blocks_keep_their_content_across_threads_and_size_classes() {
        #[repr(align(64))]
        struct Aligned([u8; 64]);
        let (sender, receiver) = mpsc::sync_channel::<Vec<u8>>(64);
        // This thread has no cache, and its blocks enter that of the other.
        let producer = thread::spawn(move || {
            for index in 0..5000 {
                sender
                    .send(vec![
                        index as u8;
                        1 + index * 7919 % 40_000 / (1 + index % 50)
                    ])
                    .unwrap();
            }
        });
        run_with_thread_cache(|| {
            let mut retained = vec![Vec::new(); 100];
            for (index, mut block) in receiver.iter().enumerate() {
                block.resize(1 + index * 104_729 % 40_000 / (1 + index % 70), index as u8);
                block.shrink_to_fit();
                let previous = std::mem::replace(&mut retained[index % 100], block);
                assert!(
                    previous
                        .iter()
                        .all(|byte| *byte == index.wrapping_sub(100) as u8)
                );
                let aligned = black_box(Box::new(Aligned([0; 64])));
                assert_eq!(aligned.0.as_ptr().addr() % 64, 0);
            }
        });
        producer.join().unwrap();
    }
}
