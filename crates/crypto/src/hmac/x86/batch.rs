//! HMAC of messages with unequal lengths, in four passes: the first blocks of all messages, their
//! bodies, their padded ends and their outer hashes.

use arrayvec::ArrayVec;

use super::{
    BLOCK_LENGTH, Block, HashFunction, KernelKey, build_outer_block, get_kernel_key,
    kernel::prefetch_start,
    lanes::{MAX_MESSAGE_COUNT, compress_messages, compress_single_blocks},
    pad_message, write_digest,
};
use crate::{HEADER_LENGTH, HmacJob, Tag};

/// One job's inner message, as contiguous runs of blocks.
struct Message<'a> {
    job_index: usize,
    key: &'a KernelKey,
    /// The header and the start of the body, if they fill a block.
    head: Option<Block>,
    /// Whole blocks of the body, read in place.
    body: &'a [Block],
    /// The rest of the message and its padding.
    tail: [Block; 2],
    tail_count: usize,
}

impl<'a> Message<'a> {
    fn new(job_index: usize, job: &HmacJob<'a>, key: &'a KernelKey) -> Self {
        let mut tail = [[0; BLOCK_LENGTH]; 2];
        let (head, body) = match job
            .body
            .split_first_chunk::<{ BLOCK_LENGTH - HEADER_LENGTH }>()
        {
            Some((start, rest)) => {
                let (body, end) = rest.as_chunks();
                let mut head = [0; BLOCK_LENGTH];
                head[..HEADER_LENGTH].copy_from_slice(&job.header);
                head[HEADER_LENGTH..].copy_from_slice(start);
                tail[0][..end.len()].copy_from_slice(end);
                (Some(head), body)
            }
            None => {
                tail[0][..HEADER_LENGTH].copy_from_slice(&job.header);
                tail[0][HEADER_LENGTH..][..job.body.len()].copy_from_slice(job.body);
                (None, &[][..])
            }
        };
        let tail_count = pad_message(&mut tail, HEADER_LENGTH + job.body.len());
        Self {
            job_index,
            key,
            head,
            body,
            tail,
            tail_count,
        }
    }
}

/// Signs the jobs whose key is a [`KernelKey`] for `H`.
pub fn sign_jobs<H: HashFunction>(jobs: &[HmacJob<'_>], tags: &mut [Tag]) {
    let mut pending = (jobs.iter().enumerate())
        .filter(|(_, job)| job.key.algorithm == H::ALGORITHM)
        .filter_map(|(index, job)| Some((index, job, get_kernel_key(job.key)?)));
    let mut messages = ArrayVec::<_, MAX_MESSAGE_COUNT>::new();
    loop {
        // The cache misses of all messages overlap.
        for (_, job, _) in pending.clone().take(MAX_MESSAGE_COUNT) {
            prefetch_start(job.body);
        }
        for (index, job, key) in pending.by_ref().take(MAX_MESSAGE_COUNT) {
            messages.push(Message::new(index, job, key));
        }
        if messages.is_empty() {
            return;
        }
        sign_messages::<H>(&messages, tags);
        messages.clear();
    }
}

fn sign_messages<H: HashFunction>(messages: &[Message<'_>], tags: &mut [Tag]) {
    let key = messages[0].key;
    let mut states = ArrayVec::<_, MAX_MESSAGE_COUNT>::new();
    states.extend(messages.iter().map(|message| *message.key.inner_state));
    compress_single_blocks::<H>(key, &mut states, |index| messages[index].head.as_ref());
    compress_messages::<H>(key, &mut states, |index| messages[index].body);
    compress_single_blocks::<H>(key, &mut states, |index| Some(&messages[index].tail[0]));
    compress_single_blocks::<H>(key, &mut states, |index| {
        messages[index].tail[..messages[index].tail_count].get(1)
    });
    let mut outer_blocks = ArrayVec::<_, MAX_MESSAGE_COUNT>::new();
    for (state, message) in states.iter_mut().zip(messages) {
        outer_blocks.push(build_outer_block::<H>(state));
        *state = *message.key.outer_state;
    }
    compress_single_blocks::<H>(key, &mut states, |index| Some(&outer_blocks[index]));
    for (state, message) in states.iter().zip(messages) {
        write_digest::<H>(state, &mut tags[message.job_index]);
    }
}
