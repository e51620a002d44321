//! Hashes where a task's inputs come from, and what they contain.
//!
//! The reducers of a shuffle share an input list, so what is known of a list is worked out once for all of them.

use super::keys::hash;
use super::notes::Notes;
use crate::Map;
use crate::owner::objects::Objects;
use crate::owner::tasks::Tasks;
use crate::protocol::ids::{InputListId, ObjectId, RecordId, Span};
use crate::protocol::message::InputIndices;
use crate::protocol::piece;

/// The objects that an unfinished task may read.
#[derive(Clone, Copy)]
pub(super) struct TaskInputs<'a> {
    listed: Option<(InputListId, &'a [RecordId], &'a InputIndices)>,
    inline: &'a [ObjectId],
    nested: &'a [Span],
}

impl<'a> TaskInputs<'a> {
    pub fn of(tasks: &'a Tasks, notes: &Notes, id: RecordId) -> Self {
        let task = tasks.get(id).expect("the task is unfinished");
        let listed = task.dependencies().and_then(|it| it.inputs.as_ref());
        let nested = task.nested_refs();
        Self {
            listed: listed.map(|(list, indices)| (*list, tasks.input_lists().records(*list), indices)),
            inline: task.inline_inputs(),
            nested: notes.get(&id).map_or(nested, |note| &nested[..note.nested_inputs]),
        }
    }

    fn listed(self) -> impl Iterator<Item = Span> {
        let spans = |(_, records, indices): (_, &'a [RecordId], &'a InputIndices)| {
            records.iter().enumerate().map(move |(at, record)| record.object(indices.at(at)).span())
        };
        self.listed.into_iter().flat_map(spans)
    }

    fn unlisted(self) -> impl Iterator<Item = Span> {
        self.inline.iter().map(|it| it.span()).chain(self.nested.iter().copied())
    }
}

/// What some inputs contain.
#[derive(Clone, Copy, Debug)]
pub(super) enum Contents {
    /// This input has no value yet, and none is promised.
    Undecided(RecordId),
    /// Some input has no digest.
    Unknown,
    Known {
        digests: u64,
        is_only_promised: bool,
    },
}

/// The ways in which a task's inputs are gone through, and which need to be done only once for a list.
#[derive(Clone, Copy)]
pub(super) enum Visit {
    Demand,
    Bind,
    Retain,
}

#[derive(Debug, Default)]
pub(super) struct InputSummaries {
    lists: Map<InputListId, ListSummary>,
    /// This rises whenever a promise is withdrawn.
    epoch: u64,
}

#[derive(Debug, Default)]
struct ListSummary {
    sources: Option<Sources>,
    contents: Option<Contents>,
    /// So many of the last records were decided in `epoch`.
    decided: usize,
    epoch: u64,
    is_visited: [bool; 3],
}

#[derive(Debug)]
struct Sources {
    keys: u128,
    /// The positions of the runs of puts, in which each piece has its own key.
    small_puts: Vec<usize>,
}

fn key_of(notes: &Notes, id: RecordId) -> u128 {
    notes.get(&id).and_then(|note| note.key).unwrap_or(0)
}

fn key_of_small_put(objects: &Objects, put: ObjectId) -> u128 {
    objects.get(put.record).and_then(|it| it.piece(put.index)).map_or(0, |it| piece::content_sum(it, put).into())
}

impl Sources {
    fn of(notes: &Notes, records: &[RecordId]) -> Self {
        let small_puts = (0..records.len()).filter(|&at| records[at].is_run_of_puts()).collect();
        Self { keys: hash(records.iter().map(|&it| key_of(notes, it))), small_puts }
    }

    fn hash_with(&self, objects: &Objects, records: &[RecordId], indices: &InputIndices) -> u128 {
        if let (InputIndices::Same(index), true) = (indices, self.small_puts.is_empty()) {
            return hash([self.keys, (*index).into()]);
        }
        let mut words = Vec::from_iter((0..records.len()).map(|at| u128::from(indices.at(at))));
        self.small_puts
            .iter()
            .for_each(|&at| words[at] = key_of_small_put(objects, records[at].object(indices.at(at))));
        hash([self.keys, hash(words)])
    }
}

/// Looks from the end, since the last input is usually the last to be made.
fn last_undecided(objects: &Objects, notes: &Notes, records: &[RecordId]) -> Option<usize> {
    records.iter().rposition(|id| {
        notes.get(id).is_some_and(|it| it.digest.or(it.promised_digest()).is_none() && objects[*id].is_pending())
    })
}

fn contents_of(objects: &Objects, notes: &Notes, records: &[RecordId]) -> Contents {
    if let Some(at) = last_undecided(objects, notes, records) {
        return Contents::Undecided(records[at]);
    }
    let (mut digests, mut is_only_promised) = (0, false);
    // What a small put contains is in the key.
    for id in records.iter().filter(|id| !(id.is_run_of_puts() && id.owner.is_driver() && objects.owns(**id))) {
        let Some((note, digest)) = notes.get(id).and_then(|it| Some((it, it.digest.or(it.promised_digest())?))) else {
            return Contents::Unknown;
        };
        digests = piece::fold(digests, digest);
        is_only_promised |= note.digest.is_none();
    }
    Contents::Known { digests, is_only_promised }
}

impl InputSummaries {
    /// Hashes the calls and the puts that the inputs come from. It does not matter whether they are inline or listed.
    pub fn sources(&mut self, objects: &Objects, notes: &Notes, inputs: TaskInputs) -> u128 {
        let of_arguments = if let Some((list, records, indices)) = inputs.listed {
            let sources = &mut self.lists.entry(list).or_default().sources;
            sources.get_or_insert_with(|| Sources::of(notes, records)).hash_with(objects, records, indices)
        } else {
            let records = Vec::from_iter(inputs.inline.iter().map(|it| it.record));
            let indices = InputIndices::of(inputs.inline.iter().map(|it| it.index));
            Sources::of(notes, &records).hash_with(objects, &records, &indices)
        };
        let mut words = vec![of_arguments];
        for span in inputs.nested {
            if span.record.is_run_of_puts() {
                words.push(span.count() as u128);
                words.extend(span.objects().map(|put| key_of_small_put(objects, put)));
            } else {
                words.extend([key_of(notes, span.record), u128::from(span.start) << 32 | u128::from(span.end)]);
            }
        }
        hash(words)
    }

    pub fn contents(&mut self, objects: &Objects, notes: &Notes, inputs: TaskInputs) -> Contents {
        let of_arguments = match inputs.listed {
            Some((list, records, _)) => self.contents_of_list(objects, notes, list, records),
            None => contents_of(objects, notes, &Vec::from_iter(inputs.inline.iter().map(|it| it.record))),
        };
        let Contents::Known { digests, is_only_promised } = of_arguments else { return of_arguments };
        match contents_of(objects, notes, &Vec::from_iter(inputs.nested.iter().map(|it| it.record))) {
            Contents::Known { digests: nested, is_only_promised: are_promised } => Contents::Known {
                digests: piece::fold(digests, nested),
                is_only_promised: is_only_promised || are_promised,
            },
            contents => contents,
        }
    }

    fn contents_of_list(
        &mut self,
        objects: &Objects,
        notes: &Notes,
        id: InputListId,
        records: &[RecordId],
    ) -> Contents {
        let list = self.lists.entry(id).or_default();
        let is_final = matches!(list.contents, Some(Contents::Known { is_only_promised: false, .. }));
        if list.epoch != self.epoch && !is_final {
            (list.contents, list.decided, list.epoch) = (None, 0, self.epoch);
        }
        if let Some(at) = last_undecided(objects, notes, &records[..records.len() - list.decided]) {
            list.decided = records.len() - at - 1;
            return Contents::Undecided(records[at]);
        }
        list.decided = records.len();
        *list.contents.get_or_insert_with(|| contents_of(objects, notes, records))
    }

    pub fn on_promise_withdrawn(&mut self) {
        self.epoch += 1;
    }

    /// Lists the inputs, without those of a list that has had this visit already.
    pub fn unvisited(&mut self, inputs: TaskInputs, visit: Visit) -> Vec<Span> {
        let is_new = inputs.listed.is_some_and(|(list, ..)| {
            !std::mem::replace(&mut self.lists.entry(list).or_default().is_visited[visit as usize], true)
        });
        inputs.listed().take_while(|_| is_new).chain(inputs.unlisted()).collect()
    }

    pub fn undo_visit(&mut self, inputs: TaskInputs, visit: Visit) {
        if let Some(list) = inputs.listed.and_then(|(list, ..)| self.lists.get_mut(&list)) {
            list.is_visited[visit as usize] = false;
        }
    }

    pub fn prune(&mut self, tasks: &Tasks) {
        self.lists.retain(|&list, _| tasks.input_lists().is_in_use(list));
    }
}
