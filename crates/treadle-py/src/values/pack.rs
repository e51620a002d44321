//! Writes encoded values as pieces with checksums, straight into the memory that will carry them.

use std::{io, mem, slice};

use bytes::{Bytes, BytesMut};
use pyo3::prelude::*;
use treadle_core::owner::Owner;
use treadle_core::protocol::ids::ObjectId;
use treadle_core::protocol::ids::RecordId;
use treadle_core::protocol::piece::{self, BLOCK_BYTES, HEADER_BYTES, Header, IdHash};
use treadle_core::protocol::segment::{Digest, Segment};
use treadle_core::protocol::wire::SHARE_FROM_BYTES;
use treadle_net::memory::{self, Buffer, STEP_BYTES, SharedArena};

use super::encode::Encoded;
use super::format::{RELEASE_GIL_FROM_BYTES, Tag};
use crate::refs::ObjectRef;
use crate::session::Session;
use crate::sync::GilCell;

/// Pieces of less than this size in all are written to plain bytes. Freezing a [`Buffer`] takes a second allocation,
/// which would be larger than the arguments of most tasks.
const PLAIN_UNDER_BYTES: usize = 512;
const SHARED_ARGUMENT_BYTES: usize = 4 << 10;

/// A `put` of at most this size is written while the owner is locked, into memory that the owner provides. Writing it
/// takes only microseconds.
const WRITE_UNDER_LOCK_BYTES: usize = 16 << 10;

/// A value of this size gets a memory file even if its readers will copy it, so that none of them needs two copies.
const ALWAYS_SHARE_FROM_BYTES: usize = 16 << 20;

/// Pieces that have been written, and can still be bound to their objects' ids.
#[derive(Debug)]
enum WrittenPieces {
    Plain(BytesMut),
    Buffer(Buffer),
}

impl WrittenPieces {
    fn write(py: Python<'_>, values: &[Encoded], arena: Option<&SharedArena>) -> PyResult<Self> {
        Ok(match values.iter().map(piece_bytes).sum() {
            total @ ..PLAIN_UNDER_BYTES => {
                // `zeroed` would call `calloc`, which passes glibc's thread cache by and takes a lock.
                let mut bytes = BytesMut::from(&[0; PLAIN_UNDER_BYTES][..total]);
                write_each(values, &mut bytes);
                Self::Plain(bytes)
            }
            total @ ..RELEASE_GIL_FROM_BYTES => Self::Buffer(write_all(values, total, arena)?),
            total => Self::Buffer(py.detach(|| write_all(values, total, arena))?),
        })
    }

    /// Writes one value into `buffer`, which must be as long as [`piece_bytes`] says.
    fn write_in(mut buffer: BytesMut, value: &Encoded) -> Self {
        write(value, &mut buffer);
        Self::Plain(buffer)
    }

    fn bytes(&mut self) -> &mut [u8] {
        match self {
            Self::Plain(bytes) => bytes,
            Self::Buffer(buffer) => buffer,
        }
    }

    fn freeze(self) -> Bytes {
        match self {
            Self::Plain(bytes) => bytes.freeze(),
            Self::Buffer(buffer) => buffer.freeze(),
        }
    }
}

/// Writes values that are not objects, such as a function, as consecutive pieces.
pub fn pieces(py: Python<'_>, values: &[Encoded]) -> PyResult<Bytes> {
    Ok(WrittenPieces::write(py, values, None)?.freeze())
}

/// Writes a task's arguments. Short ones share an allocation until the owner copies them, on its own thread. The C heap is slow
/// when one thread frees what another has allocated.
pub fn arguments(py: Python<'_>, values: &[Encoded]) -> PyResult<Bytes> {
    static SHARED: GilCell<Option<BytesMut>> = GilCell::new(None);
    let total @ 1..PLAIN_UNDER_BYTES = values.iter().map(piece_bytes).sum() else { return pieces(py, values) };
    let mut shared = SHARED.get(py);
    shared.take_if(|rest| rest.capacity() < total);
    let rest = shared.get_or_insert_with(|| BytesMut::with_capacity(SHARED_ARGUMENT_BYTES));
    rest.resize(total, 0);
    write_each(values, rest);
    Ok(rest.split().freeze())
}

/// Writes a task's return values as the objects of `record`, and returns them with their digest. Only the worker's node keeps
/// them, so they are written straight to it. The segment's data is good for nothing but being sent there.
pub fn segment(py: Python<'_>, session: &Session, record: RecordId, values: &[Encoded]) -> PyResult<(Segment, u64)> {
    let total = values.iter().map(piece_bytes).sum();
    let mut binder = Binder { next: IdHash::of(record.object(0)), digest: Digest::of_pieces(values.len()) };
    let data = if total > STEP_BYTES && session.arena.is_some() && !needs_file(values) {
        py.detach(|| deposit(session, values, total, &mut binder))?
    } else {
        let mut pieces = WrittenPieces::write(py, values, session.arena.as_ref())?;
        binder.bind(values, pieces.bytes());
        pieces.freeze()
    };
    let ends = values.iter().scan(0, |end, value| {
        *end += piece_bytes(value) as u64;
        Some(*end)
    });
    Ok((Segment::new(ends, data), binder.digest.0))
}

/// Binds consecutive pieces to their objects' ids.
struct Binder {
    next: IdHash,
    digest: Digest,
}

impl Binder {
    fn bind(&mut self, values: &[Encoded], mut pieces: &mut [u8]) {
        for value in values {
            let piece = pieces.split_off_mut(..piece_bytes(value)).expect("each value has been written");
            // The digest leaves out the id, since a later life of a run gives the same task another.
            self.digest.add(piece);
            piece::bind(piece, self.next);
            self.next = self.next.later(1);
        }
    }
}

/// Whether readers gain from mapping any of the values. A file's pages are always fresh, on every node that holds a part of it,
/// which costs more than copying does.
fn needs_file(values: &[Encoded]) -> bool {
    let is_always_copied = |value: &Encoded| {
        values.len() > 1 && matches!(value.tag, Tag::Bytes | Tag::Str | Tag::Pickle | Tag::PackedTable)
    };
    values
        .iter()
        .any(|it| piece_bytes(it) >= if is_always_copied(it) { ALWAYS_SHARE_FROM_BYTES } else { SHARE_FROM_BYTES })
}

/// Sends the node as many whole pieces at a time as fit in a step, and returns what stands for them all.
fn deposit(session: &Session, mut values: &[Encoded], total: usize, binder: &mut Binder) -> io::Result<Bytes> {
    let (id, stand_in) = session.open_deposit(total)?;
    while let Some(first) = values.first() {
        let (mut count, mut len) = (1, piece_bytes(first));
        while let Some(more) = values.get(count).map(piece_bytes).filter(|more| len + more <= STEP_BYTES) {
            (count, len) = (count + 1, len + more);
        }
        let group = values.split_off(..count).expect("they were counted");
        let mut fill = |pieces: &mut [u8]| {
            write_each(group, pieces);
            binder.bind(group, pieces);
        };
        if len <= STEP_BYTES {
            session.deposit_step(id, len, fill)?;
        } else {
            // A piece begins with its checksum, so none of it can leave until all of it has been written.
            let mut piece = Buffer::private(len)?;
            fill(&mut piece);
            piece
                .chunks(STEP_BYTES)
                .try_for_each(|it| session.deposit_step(id, it.len(), |step| step.copy_from_slice(it)))?;
        }
    }
    Ok(stand_in)
}

/// Stores the value as a new object. This does not wait until a large value is saved.
pub fn put(py: Python<'_>, session: &Session, value: Encoded, second_copy: bool) -> PyResult<ObjectRef> {
    put_and_then(py, session, value, second_copy, |_, _, _| {})
}

/// Puts an argument that is too large to travel with its task.
pub fn put_argument(py: Python<'_>, session: &Session, value: Encoded) -> PyResult<ObjectRef> {
    put_and_then(py, session, value, true, keep_argument)
}

/// Puts a value that could have travelled with its task, so that the lineage need not keep it in memory.
pub fn put_for_lineage(py: Python<'_>, session: &Session, value: Encoded) -> PyResult<ObjectRef> {
    put_and_then(py, session, value, true, |owner, object, piece| {
        owner.make_put_optional(object);
        keep_argument(owner, object, piece);
    })
}

/// A memory file is kept by a mapping of its own, which needs no descriptor: thousands of those would break `select`.
fn keep_argument(owner: &mut Owner, object: ObjectId, piece: Bytes) {
    let kept = if piece.len() < SHARE_FROM_BYTES { Some(piece) } else { memory::private_view(&piece).ok().flatten() };
    kept.into_iter().for_each(|piece| owner.keep_argument(object, piece));
}

/// Saves a value that has no refs inside in this process's memory, where no loss of nodes can destroy it.
pub fn put_in_memory(py: Python<'_>, session: &Session, value: Encoded) -> PyResult<ObjectRef> {
    put_alone(py, session, value, Owner::put_in_memory)
}

/// Saves a value that has no refs inside on nodes, however small it is.
pub fn put_in_store(py: Python<'_>, session: &Session, value: Encoded) -> PyResult<ObjectRef> {
    put_alone(py, session, value, Owner::put_in_store)
}

/// Gives the value a record of its own.
fn put_alone(
    py: Python<'_>,
    session: &Session,
    value: Encoded,
    put: fn(&mut Owner, Bytes) -> ObjectId,
) -> PyResult<ObjectRef> {
    let mut piece = WrittenPieces::write(py, slice::from_ref(&value), None)?;
    let object = session.with(|owner| {
        piece::bind(piece.bytes(), IdHash::of(owner.next_put_id(piece_bytes(&value), true)));
        put(owner, piece.freeze())
    })?;
    session.note_new_record();
    Ok(ObjectRef::adopt(session, object))
}

/// Makes an object that will have this value, which has no refs inside, once the placement group is ready.
pub fn when_group_is_ready(py: Python<'_>, session: &Session, group: RecordId, value: Encoded) -> PyResult<ObjectRef> {
    let mut piece = WrittenPieces::write(py, slice::from_ref(&value), None)?;
    let bound_to = |object| {
        piece::bind(piece.bytes(), IdHash::of(object));
        piece.freeze()
    };
    let object = session.with(|owner| owner.when_group_is_ready(group, bound_to))?;
    session.note_new_record();
    Ok(ObjectRef::adopt(session, object))
}

fn put_and_then(
    py: Python<'_>,
    session: &Session,
    mut value: Encoded,
    second_copy: bool,
    then: fn(&mut Owner, ObjectId, Bytes),
) -> PyResult<ObjectRef> {
    let (nested, length) = (mem::take(&mut value.nested.spans), piece_bytes(&value));
    let written = (length > WRITE_UNDER_LOCK_BYTES).then(|| WrittenPieces::write(py, slice::from_ref(&value), None));
    let written = written.transpose()?;
    let object = session.with(|owner| {
        let object = owner.next_put_id(length, !nested.is_empty());
        let mut piece =
            written.unwrap_or_else(|| WrittenPieces::write_in(owner.buffer_for_put(object, length), &value));
        piece::bind(piece.bytes(), IdHash::of(object));
        let piece = piece.freeze();
        owner.put(piece.clone(), nested, second_copy);
        then(owner, object, piece);
        object
    })?;
    session.note_new_record();
    session.flush_later();
    Ok(ObjectRef::adopt(session, object))
}

fn piece_bytes(value: &Encoded) -> usize {
    piece::padded_len(value.body_bytes())
}

fn write_all(values: &[Encoded], total: usize, arena: Option<&SharedArena>) -> io::Result<Buffer> {
    let shared = values.iter().any(|value| piece_bytes(value) >= SHARE_FROM_BYTES);
    let unshared = || arena.and_then(|arena| arena.buffer(total)).map_or_else(|| Buffer::private(total), Ok);
    let mut buffer = if shared { Buffer::recycled(total)? } else { unshared()? };
    // Pages are faulted in beforehand only for short bodies. A long body is filled by several threads, which fault its
    // pages in faster between them.
    if values.iter().all(|value| value.body_bytes() < 2 * BLOCK_BYTES) || treadle_net::cores() == 1 {
        buffer.prepare(0..total);
    }
    write_each(values, &mut buffer);
    Ok(buffer)
}

fn write_each(values: &[Encoded], mut rest: &mut [u8]) {
    for value in values {
        let piece;
        (piece, rest) = mem::take(&mut rest).split_at_mut(piece_bytes(value));
        write(value, piece);
    }
}

/// Writes one piece. Each block's checksum is taken straight after the block is copied, while it is in the CPU's cache.
fn write(value: &Encoded, piece: &mut [u8]) {
    let (header, rest) = piece.split_at_mut(HEADER_BYTES);
    let (body, padding) = rest.split_at_mut(value.body_bytes());
    padding.fill(0);
    let written = if body.len() <= BLOCK_BYTES {
        copy_block(value, 0, body);
        Header::of(value.tag as u8, body)
    } else {
        let sums = memory::fill_blocks(body, BLOCK_BYTES, |offset, block| {
            copy_block(value, offset, block);
            piece::block_sum(block)
        });
        Header::from_block_sums(value.tag as u8, body.len(), sums)
    };
    header.copy_from_slice(&written.to_bytes());
}

/// Fills `block` with the body from `offset` on. The gaps between parts are zeroed, since the buffer may be reused.
fn copy_block(value: &Encoded, offset: usize, block: &mut [u8]) {
    let mut filled = 0;
    for (start, part) in value.layout() {
        let (from, to) = (start.max(offset), (start + part.len()).min(offset + block.len()));
        if from < to {
            block[filled..from - offset].fill(0);
            block[from - offset..to - offset].copy_from_slice(&part[from - start..to - start]);
            filled = to - offset;
        }
    }
    block[filled..].fill(0);
}
