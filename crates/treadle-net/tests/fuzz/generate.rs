//! Generates a random value of any type that can be deserialized, by acting as a deserializer that makes its input up.
//! A new message or field is therefore fuzzed without any change here.

use fastrand::Rng;
use serde::de::value::Error;
use serde::de::{self, DeserializeOwned, DeserializeSeed, IntoDeserializer, Visitor};

/// Payloads are slices of this. The whole of it is long enough to travel as an attachment.
static PAYLOAD: [u8; 9000] = [7; 9000];

pub fn value<T: DeserializeOwned>(rng: &mut Rng) -> T {
    // Types that validate their fields reject most attempts, but they often accept one in which all numbers are tiny.
    let attempt = |_| {
        let has_tiny_numbers = rng.bool();
        T::deserialize(&mut Generator { rng, has_tiny_numbers }).ok()
    };
    (0..1000).find_map(attempt).expect("some attempt is valid")
}

/// Returns a number that is likely to be next to a power of two, or to the end of its range.
pub fn boundary_number(rng: &mut Rng) -> u64 {
    match rng.u8(..4) {
        0 => rng.u64(..4),
        1 => u64::MAX - rng.u64(..3),
        2 => (1_u64 << rng.u32(..64)).wrapping_add_signed(rng.i64(-1..=1)),
        _ => rng.u64(..) >> rng.u32(..64),
    }
}

struct Generator<'r> {
    rng: &'r mut Rng,
    has_tiny_numbers: bool,
}

impl<'r> Generator<'r> {
    fn number(&mut self) -> u64 {
        if self.has_tiny_numbers { self.rng.u64(..2) } else { boundary_number(self.rng) }
    }

    fn items(&mut self, count: usize) -> Items<'_, 'r> {
        Items { generator: self, count }
    }
}

/// Defines deserializer methods that each ignore their type-specific arguments, and evaluate one expression.
macro_rules! methods {
    ($this:ident, $visitor:ident; $($name:ident($($argument:tt: $type:ty),*) => $body:expr;)*) => {$(
        fn $name<V: Visitor<'de>>($this, $($argument: $type,)* $visitor: V) -> Result<V::Value, Error> {
            $body
        }
    )*};
}

type Names = &'static [&'static str];

impl<'de> de::Deserializer<'de> for &mut Generator<'_> {
    type Error = Error;

    methods! { self, visitor;
        deserialize_any() => visitor.visit_unit();
        deserialize_bool() => visitor.visit_bool(self.rng.bool());
        deserialize_u8() => visitor.visit_u8(self.number() as u8);
        deserialize_u16() => visitor.visit_u16(self.number() as u16);
        deserialize_u32() => visitor.visit_u32(self.number() as u32);
        deserialize_u64() => visitor.visit_u64(self.number());
        deserialize_i32() => visitor.visit_i32(self.number() as i32);
        deserialize_i64() => visitor.visit_i64(self.number() as i64);
        deserialize_f32() => visitor.visit_f32(self.rng.f32());
        deserialize_f64() => visitor.visit_f64(self.rng.f64());
        deserialize_str() => visitor.visit_str(["", "CPU", "né"][self.rng.usize(..3)]);
        deserialize_string() => self.deserialize_str(visitor);
        deserialize_bytes() => visitor.visit_borrowed_bytes(&PAYLOAD[..(self.number() as usize).min(PAYLOAD.len())]);
        deserialize_option() => if self.rng.u8(..4) == 0 { visitor.visit_none() } else { visitor.visit_some(self) };
        deserialize_newtype_struct(_: &str) => visitor.visit_newtype_struct(self);
        deserialize_tuple(count: usize) => visitor.visit_seq(self.items(count));
        deserialize_tuple_struct(_: &str, count: usize) => visitor.visit_seq(self.items(count));
        deserialize_struct(_: &str, fields: Names) => visitor.visit_seq(self.items(fields.len()));
        deserialize_seq() => {
            let count = self.rng.usize(..4);
            visitor.visit_seq(self.items(count))
        };
        deserialize_map() => {
            let count = self.rng.usize(..3);
            visitor.visit_map(self.items(count))
        };
        deserialize_enum(name: &str, variants: Names) => {
            // The second variant of a payload refers to an attachment, and a generator has none to offer.
            let index = if name == "Carried" { 0 } else { self.rng.u32(..variants.len() as u32) };
            visitor.visit_enum(Variant { generator: self, index })
        };
    }

    serde::forward_to_deserialize_any!(i8 i16 char byte_buf unit unit_struct identifier ignored_any);
}

struct Items<'g, 'r> {
    generator: &'g mut Generator<'r>,
    count: usize,
}

impl<'de> de::SeqAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        let Some(left) = self.count.checked_sub(1) else { return Ok(None) };
        self.count = left;
        seed.deserialize(&mut *self.generator).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, Error> {
        seed.deserialize(&mut *self.generator)
    }
}

struct Variant<'g, 'r> {
    generator: &'g mut Generator<'r>,
    index: u32,
}

impl<'de> de::EnumAccess<'de> for Variant<'_, '_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self), Error> {
        Ok((seed.deserialize(IntoDeserializer::<Error>::into_deserializer(self.index))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self.generator)
    }

    methods! { self, visitor;
        tuple_variant(count: usize) => visitor.visit_seq(self.generator.items(count));
        struct_variant(fields: Names) => visitor.visit_seq(self.generator.items(fields.len()));
    }
}
