//! A table's schema in its three forms: as the C data interface describes it, as the bytes that are stored in a piece,
//! and parsed. Parsed schemas are cached, because all the pieces of a shuffle share one.

use std::ffi::{CStr, CString, c_char};
use std::sync::{Arc, Mutex};
use std::{fmt, mem, ptr};

use pyo3::prelude::*;
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Serialize};
use treadle_core::protocol::wire;

use super::buffers::VIEW_BYTES;
use super::ffi::{ArrowSchema, Dependents, items};
use crate::interpreter::Cached;
use crate::sync::lock;
use crate::values::format::malformed;

/// The cache is emptied when its schemas take more than this in their stored form. Parsed schemas take about twenty
/// times as much memory.
const CACHE_BYTES: usize = 512 << 10;
/// A field with this key in its metadata has an extension type, whose class only pickle can bring to the reader.
const EXTENSION_KEY: &[u8] = b"ARROW:extension:name";

/// The Python class of an encoded value. The first four are pyarrow's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Class {
    Table,
    RecordBatch,
    Array,
    ChunkedArray,
    PolarsFrame,
    PolarsSeries,
    /// A piece of a partitioned frame, which is stored as a pyarrow table of its raw arrays.
    PandasFrame,
}

impl Class {
    /// Recognises the class by its name, so that no library is imported. A user's subclass is in another module, so it
    /// is not recognised, and is pickled.
    pub fn of(value: &Bound<'_, PyAny>) -> Option<Self> {
        let (module, name) = (value.get_type().module().ok()?, value.get_type().name().ok()?);
        match (module.to_str().ok()?, name.to_str().ok()?) {
            ("pyarrow.lib", "Table") => Some(Self::Table),
            ("pyarrow.lib", "RecordBatch") => Some(Self::RecordBatch),
            ("pyarrow.lib", "ChunkedArray") => Some(Self::ChunkedArray),
            ("pyarrow.lib", name) if name.ends_with("Array") => Some(Self::Array),
            ("polars.dataframe.frame" | "polars", "DataFrame") => Some(Self::PolarsFrame),
            ("polars.series.series" | "polars", "Series") => Some(Self::PolarsSeries),
            _ => None,
        }
    }

    pub fn is_polars(self) -> bool {
        matches!(self, Self::PolarsFrame | Self::PolarsSeries)
    }

    /// Whether a value without rows is given one empty batch, as the library itself would have made it.
    pub fn needs_batch(self) -> bool {
        self != Self::ChunkedArray
    }
}

/// Which buffers an array has after its validity bitmap, by Arrow's columnar format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layout {
    /// No buffers, not even the bitmap.
    Null,
    Bits,
    Fixed {
        width: usize,
    },
    Binary {
        offset_width: usize,
    },
    BinaryView,
    List {
        offset_width: usize,
    },
    FixedList {
        size: usize,
    },
    Struct,
}

impl Layout {
    /// Returns `None` for the types that are left to pickle: unions, list views, run-end encoding and any unknown type.
    fn of(format: &str) -> Option<Self> {
        let fixed = |width| Self::Fixed { width };
        Some(match format.split_once(':').unwrap_or((format, "")) {
            ("n", _) => Self::Null,
            ("b", _) => Self::Bits,
            ("c" | "C", _) => fixed(1),
            ("s" | "S" | "e", _) => fixed(2),
            ("i" | "I" | "f" | "tdD" | "tts" | "ttm" | "tiM", _) => fixed(4),
            ("l" | "L" | "g" | "tdm" | "ttu" | "ttn" | "tiD", _) => fixed(8),
            ("tss" | "tsm" | "tsu" | "tsn" | "tDs" | "tDm" | "tDu" | "tDn", _) => fixed(8),
            ("tin", _) => fixed(16),
            ("d", parameters) => fixed(parameters.split(',').nth(2).unwrap_or("128").parse::<usize>().ok()? / 8),
            ("w", width) => fixed(width.parse().ok()?),
            ("z" | "u", _) => Self::Binary { offset_width: 4 },
            ("Z" | "U", _) => Self::Binary { offset_width: 8 },
            ("vz" | "vu", _) => Self::BinaryView,
            ("+l" | "+m", _) => Self::List { offset_width: 4 },
            ("+L", _) => Self::List { offset_width: 8 },
            ("+w", size) => Self::FixedList { size: size.parse().ok()? },
            ("+s", _) => Self::Struct,
            _ => return None,
        })
    }
}

/// The contents of an [`ArrowSchema`]. This is the form that is stored.
#[derive(Debug, Serialize, Deserialize)]
struct Description {
    format: CString,
    name: CString,
    /// The metadata in the C data interface's own encoding. It is empty if there is none.
    metadata: Vec<u8>,
    flags: u8,
    is_dictionary: bool,
    /// The field's children, or the field of its values if it is a dictionary.
    dependents: Vec<Self>,
}

impl Description {
    fn of(schema: &ArrowSchema) -> Option<Self> {
        // SAFETY: these are the pointers of a valid schema, and those that may be null are checked.
        unsafe {
            let text = |start: *const c_char| if start.is_null() { c"" } else { CStr::from_ptr(start) }.to_owned();
            let is_dictionary = !schema.dictionary.is_null();
            let children = items(schema.children, schema.n_children as usize);
            let dependents = if is_dictionary { &[schema.dictionary] } else { children };
            Some(Self {
                format: text(schema.format),
                name: text(schema.name),
                metadata: if schema.metadata.is_null() { Vec::new() } else { copy_metadata(schema.metadata)? },
                flags: schema.flags.try_into().ok()?,
                is_dictionary,
                dependents: dependents.iter().map(|&dependent| Self::of(&*dependent)).collect::<Option<_>>()?,
            })
        }
    }
}

/// Copies a field's metadata. Returns `None` if the metadata names an extension type.
///
/// # Safety
///
/// `start` must point to a count of pairs, followed by each key and each value after its length.
unsafe fn copy_metadata(start: *const u8) -> Option<Vec<u8>> {
    // SAFETY: every read lies within what the lengths describe.
    unsafe {
        let number_at = |at: usize| start.add(at).cast::<i32>().read_unaligned() as usize;
        let mut end = 4;
        for _ in 0..number_at(0) {
            if items(start.add(end + 4), number_at(end)) == EXTENSION_KEY {
                return None;
            }
            end += 4 + number_at(end);
            end += 4 + number_at(end);
        }
        Some(items(start, end).to_vec())
    }
}

/// A column, or a whole table as a struct of its columns. Clones share their contents.
#[derive(Clone, Debug)]
pub struct Field(Arc<ParsedField>);

#[derive(Debug)]
pub struct ParsedField {
    pub layout: Layout,
    pub is_dictionary: bool,
    /// The field's children, or the field of its values if it is a dictionary.
    pub dependents: Vec<Field>,
    row_bits: usize,
    format: CString,
    name: CString,
    metadata: Vec<u8>,
    flags: u8,
}

impl std::ops::Deref for Field {
    type Target = ParsedField;

    fn deref(&self) -> &ParsedField {
        &self.0
    }
}

impl Field {
    fn parse(Description { format, name, metadata, flags, is_dictionary, dependents }: Description) -> Option<Self> {
        let layout = Layout::of(format.to_str().ok()?)?;
        // When pyarrow compares two dictionary types, it ignores the names and the metadata of their values' children.
        if is_dictionary && dependents.iter().any(|values| !values.dependents.is_empty()) {
            return None;
        }
        let dependents: Vec<_> = dependents.into_iter().map(Self::parse).collect::<Option<_>>()?;
        let children_bits = dependents.iter().map(|child| child.row_bits).fold(0, usize::saturating_add);
        let value_bits = match layout {
            Layout::Null => 0,
            Layout::Bits => 1,
            Layout::Fixed { width } | Layout::Binary { offset_width: width } | Layout::List { offset_width: width } => {
                8 * width
            }
            Layout::BinaryView => 8 * VIEW_BYTES,
            Layout::FixedList { size } => size.saturating_mul(children_bits),
            Layout::Struct => children_bits,
        };
        let row_bits = value_bits.saturating_add(1);
        Some(Self(Arc::new(ParsedField { layout, is_dictionary, dependents, row_bits, format, name, metadata, flags })))
    }

    pub fn has_dictionary(&self) -> bool {
        self.is_dictionary || self.dependents.iter().any(Self::has_dictionary)
    }

    /// The dependents, unless they are a dictionary's values.
    pub fn children(&self) -> &[Self] {
        if self.is_dictionary { &[] } else { &self.dependents }
    }

    /// What this many rows take with their bitmaps, but without their strings, dictionaries and variable lists' items.
    pub fn least_bytes(&self, rows: usize) -> usize {
        rows.saturating_mul(self.row_bits).div_ceil(8)
    }

    pub fn export(&self) -> ArrowSchema {
        let mut memory = Box::new((self.clone(), Dependents::new(self.dependents.iter().map(Self::export).collect())));
        let mut schema = ArrowSchema {
            format: self.format.as_ptr(),
            name: self.name.as_ptr(),
            metadata: if self.metadata.is_empty() { ptr::null() } else { self.metadata.as_ptr() },
            flags: self.flags.into(),
            ..ArrowSchema::default()
        };
        (schema.n_children, schema.children, schema.dictionary) = memory.1.links(self.is_dictionary);
        schema.own(memory);
        schema
    }
}

/// A parsed schema, with the Python class of the values that have it.
pub struct Schema {
    pub stored: Arc<[u8]>,
    pub class: Class,
    pub root: Field,
    /// What every value that is decoded with this schema shares: pyarrow's own `Schema` or `DataType` for `root`, or the
    /// function that makes a value of Polars.
    pub in_library: Cached<Py<PyAny>>,
}

impl fmt::Debug for Schema {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Schema").field(&self.class).field(&self.root).finish()
    }
}

struct Cache {
    schemas: FxHashMap<Arc<[u8]>, Arc<Schema>>,
    bytes: usize,
}

impl Cache {
    const EMPTY: Self = Self { schemas: FxHashMap::with_hasher(FxBuildHasher), bytes: 0 };
}

impl Schema {
    /// Parses an exported schema. Returns `None` if one of its types is left to pickle.
    pub fn describe(class: Class, schema: &ArrowSchema) -> Option<Arc<Self>> {
        Self::cached(&wire::to_bytes(&(class, Description::of(schema)?)))
    }

    pub fn parse(stored: &[u8]) -> PyResult<Arc<Self>> {
        Self::cached(stored).ok_or_else(|| malformed("its schema is unknown"))
    }

    fn cached(stored: &[u8]) -> Option<Arc<Self>> {
        static CACHE: Mutex<Cache> = Mutex::new(Cache::EMPTY);
        if let Some(schema) = lock(&CACHE).schemas.get(stored) {
            return Some(Arc::clone(schema));
        }
        let (class, description) = wire::from_bytes(stored).ok()?;
        let root = Field::parse(description)?;
        let schema = Arc::new(Self { stored: stored.into(), class, root, in_library: Cached::new() });
        let mut cache = lock(&CACHE);
        let evicted = (cache.bytes > CACHE_BYTES).then(|| mem::replace(&mut *cache, Cache::EMPTY));
        cache.bytes += stored.len();
        let replaced = cache.schemas.insert(Arc::clone(&schema.stored), Arc::clone(&schema));
        // Dropping a schema may run Python, which must not happen under a lock.
        drop(cache);
        drop((evicted, replaced));
        Some(schema)
    }
}

/// Remembers the schema of the last value, so that a task's return values describe a shared schema only once.
///
/// This must not outlive the task. Schemas that a library calls equal may differ in their bytes, for example in the
/// order of their metadata, and a result must not depend on what the worker ran before.
#[derive(Debug, Default)]
pub struct LastSchema(Option<(Class, Py<PyAny>, Option<Arc<Schema>>)>);

impl LastSchema {
    /// Returns the remembered schema if `own_schema`, the library's object for it, equals the last one. Otherwise this
    /// calls `describe`. The result is `None` if values of this schema must be pickled.
    pub fn reuse_or(
        &mut self,
        class: Class,
        own_schema: &Bound<'_, PyAny>,
        are_equal: impl FnOnce(&Bound<'_, PyAny>, &Bound<'_, PyAny>) -> PyResult<bool>,
        describe: impl FnOnce() -> PyResult<Option<Arc<Schema>>>,
    ) -> PyResult<Option<Arc<Schema>>> {
        if let Some((last_class, last, schema)) = &self.0
            && *last_class == class
            && are_equal(own_schema, last.bind(own_schema.py()))?
        {
            return Ok(schema.clone());
        }
        let schema = describe()?;
        self.0 = Some((class, own_schema.clone().unbind(), schema.clone()));
        Ok(schema)
    }
}
