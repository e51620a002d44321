//! Carries any bytes as text, so that a job's output reaches `treadle submit` unchanged even if it is not UTF-8.
//!
//! Each byte that is not part of a character becomes one of 128 private-use characters. Where the bytes spell such a
//! character themselves, each of its bytes is escaped in the same way.

use std::ops::RangeInclusive;

const ESCAPES: RangeInclusive<char> = '\u{ef80}'..='\u{efff}';

pub fn encode(bytes: &[u8]) -> String {
    let escape = |&byte: &u8| char::from_u32(0xef00 | u32::from(byte)).expect("this is a private-use character");
    let mut text = String::with_capacity(bytes.len());
    for chunk in bytes.utf8_chunks() {
        for character in chunk.valid().chars() {
            if ESCAPES.contains(&character) {
                text.extend(character.to_string().as_bytes().iter().map(escape));
            } else {
                text.push(character);
            }
        }
        text.extend(chunk.invalid().iter().map(escape));
    }
    text
}

pub fn decode(text: &str) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(text.len());
    for character in text.chars() {
        if ESCAPES.contains(&character) {
            bytes.push(character as u8);
        } else {
            bytes.extend_from_slice(character.encode_utf8(&mut [0; 4]).as_bytes());
        }
    }
    bytes
}

/// Puts the replacement character for each escape. The length stays the same, so positions in the text stay valid.
pub fn readable(text: &str) -> String {
    text.replace(|character| ESCAPES.contains(&character), "\u{fffd}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_bytes_come_back_exactly() {
        let every_byte: Vec<u8> = (0..=255).collect();
        for bytes in [&every_byte[..], b"caf\xe9", "集\u{ef80}\u{efff}\u{fffd}".as_bytes()] {
            let text = encode(bytes);
            assert_eq!((&decode(&text)[..], readable(&text).len()), (bytes, text.len()));
        }
    }
}
