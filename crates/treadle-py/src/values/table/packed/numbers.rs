//! A light codec for columns of numbers: it stores only those bytes of a number that vary within the column.
//!
//! A column is one byte that says which bytes vary, a varint with the bytes that do not, and then each number's own.

/// Calls a function whose last generic argument is this width, so that each width has a loop of its own.
macro_rules! with_width {
    ($width:expr, $function:ident::<$size:ident>$arguments:tt) => {
        with_width!($width, $function::<$size>$arguments, 1 2 3 4 5 6 7 8)
    };
    ($width:expr, $function:ident::<$size:ident>$arguments:tt, $($each:literal)*) => {
        match $width {
            $($each if $each <= $size => Some($function::<$size, $each>$arguments),)*
            _ => None,
        }
    };
}

pub fn put_varint(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

pub fn take_varint(rest: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for shift in (0..64).step_by(7) {
        let byte = *rest.split_off_first()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

/// Appends one or more values of `size` bytes each. A wide value, such as a decimal, is taken as several words.
pub fn pack(values: &[u8], size: usize, out: &mut Vec<u8>) {
    match size * crate::switch!("CODEC", 1) {
        2 => pack_words::<2>(values.as_chunks().0, out),
        4 => pack_words::<4>(values.as_chunks().0, out),
        8 => pack_words::<8>(values.as_chunks().0, out),
        16 => pack_words::<16>(values.as_chunks().0, out),
        _ => out.extend_from_slice(values),
    }
}

/// Fills `values` with what [`pack`] wrote.
pub fn unpack(rest: &mut &[u8], size: usize, values: &mut [u8]) -> Option<()> {
    match size * crate::switch!("CODEC", 1) {
        2 => unpack_words::<2>(rest, values.as_chunks_mut().0),
        4 => unpack_words::<4>(rest, values.as_chunks_mut().0),
        8 => unpack_words::<8>(rest, values.as_chunks_mut().0),
        16 => unpack_words::<16>(rest, values.as_chunks_mut().0),
        _ => rest.split_off(..values.len()).map(|bytes| values.copy_from_slice(bytes)),
    }
}

#[inline(always)]
fn load(bytes: &[u8]) -> u64 {
    let mut word = [0; 8];
    word[..bytes.len()].copy_from_slice(bytes);
    u64::from_le_bytes(word)
}

/// Where one word lies in a value. The remainder shows the compiler that it is within the value.
#[inline(always)]
fn word<const SIZE: usize>(start: usize) -> std::ops::Range<usize> {
    let start = (start & !7) % SIZE;
    start..start + SIZE.min(8)
}

fn pack_words<const SIZE: usize>(values: &[[u8; SIZE]], out: &mut Vec<u8>) {
    for start in (0..SIZE).step_by(8) {
        let first = load(&values[0][word::<SIZE>(start)]);
        let varying = values.iter().fold(0, |varying, value| varying | load(&value[word::<SIZE>(start)]) ^ first);
        // Round floats vary only in their high bytes.
        let skipped = varying.trailing_zeros() % 64 / 8;
        let width = 8 - varying.leading_zeros() / 8 - skipped;
        out.push((skipped << 4 | width) as u8);
        put_varint(out, first & !(u64::MAX.unbounded_shr(64 - 8 * width) << (8 * skipped)));
        let end = out.len();
        out.resize(end + values.len() * width as usize, 0);
        with_width!(width, narrow::<SIZE>(values, start, 8 * skipped, &mut out[end..]));
    }
}

fn narrow<const SIZE: usize, const WIDTH: usize>(values: &[[u8; SIZE]], start: usize, shift: u32, out: &mut [u8]) {
    for (packed, value) in out.as_chunks_mut::<WIDTH>().0.iter_mut().zip(values) {
        packed.copy_from_slice(&(load(&value[word::<SIZE>(start)]) >> shift).to_le_bytes()[..WIDTH]);
    }
}

fn unpack_words<const SIZE: usize>(rest: &mut &[u8], values: &mut [[u8; SIZE]]) -> Option<()> {
    for start in (0..SIZE).step_by(8) {
        let (head, constant) = (*rest.split_off_first()?, take_varint(rest)?);
        let (shift, width) = (8 * u32::from(head >> 4 & 7), usize::from(head & 15));
        if width == 0 {
            let constant = &constant.to_le_bytes()[..SIZE.min(8)];
            values.iter_mut().for_each(|value| value[word::<SIZE>(start)].copy_from_slice(constant));
        } else {
            let packed = rest.split_off(..values.len() * width)?;
            with_width!(width, widen::<SIZE>(packed, start, shift, constant, values))?;
        }
    }
    Some(())
}

fn widen<const SIZE: usize, const WIDTH: usize>(
    packed: &[u8],
    start: usize,
    shift: u32,
    constant: u64,
    values: &mut [[u8; SIZE]],
) {
    for (value, packed) in values.iter_mut().zip(packed.as_chunks::<WIDTH>().0) {
        value[word::<SIZE>(start)].copy_from_slice(&(constant | load(packed) << shift).to_le_bytes()[..SIZE.min(8)]);
    }
}
