//! `treadle published` and `treadle unpublish`: list the published names, and remove one. Also their part in `treadle recover-names`.

use std::collections::BTreeMap;

use bytesize::ByteSize;
use treadle_core::protocol::publishing::{KEY_PREFIX, ListedVersion, NameEntry, Version};
use treadle_core::protocol::registry::{Entry, RegistryCall, RegistryReply};
use treadle_core::protocol::wire;
use treadle_core::{Map, Set};

use super::cluster::{Admin, ClusterOptions};
use super::{Error, say, text};

#[derive(Debug, clap::Args)]
pub struct Published {
    /// Print JSON instead of a table
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

#[derive(Debug, clap::Args)]
pub struct Unpublish {
    /// The name, as `treadle published` lists it
    name: String,
    #[command(flatten)]
    cluster: ClusterOptions,
}

#[derive(serde::Serialize)]
struct Row {
    name: String,
    version: u64,
    user: String,
    objects: u64,
    bytes: u64,
    published: u64,
    expires: Option<u64>,
}

impl Row {
    fn of(entry: &Entry) -> Option<Self> {
        let Version { number, user, published_at, ttl, objects, bytes, .. } = NameEntry::of(Some(entry)).current?;
        let name = entry.key.strip_prefix(KEY_PREFIX)?.to_owned();
        let expires = ttl.map(|ttl| published_at.saturating_add(ttl.as_secs()));
        Some(Self { name, version: number, user, objects, bytes, published: published_at, expires })
    }

    fn cells(self) -> [String; 7] {
        [
            self.name,
            self.version.to_string(),
            self.user,
            self.objects.to_string(),
            ByteSize(self.bytes).to_string(),
            text::time_of_day(self.published),
            self.expires.map_or_else(|| "never".to_owned(), text::time_of_day),
        ]
    }
}

fn read(node: &mut Admin, call: RegistryCall) -> Result<Vec<Entry>, Error> {
    let RegistryReply::Entries(entries) = node.call_registry(call)? else { unreachable!("a read gives entries") };
    Ok(entries)
}

impl Published {
    pub fn run(self) -> Result<(), Error> {
        let entries = read(&mut self.cluster.connect_to_cluster()?, NameEntry::call_to_list())?;
        match Vec::from_iter(entries.iter().filter_map(Row::of)) {
            rows if self.json => say(format_args!("{:#}", serde_json::json!({ "published": rows }))),
            rows if rows.is_empty() => say("Nothing is published."),
            rows => say(text::table(
                ["NAME", "VERSION", "USER", "OBJECTS", "SIZE", "PUBLISHED", "EXPIRES"],
                rows.into_iter().map(Row::cells),
            )),
        }
    }
}

impl Unpublish {
    pub fn run(self) -> Result<(), Error> {
        let mut node = self.cluster.connect_to_cluster()?;
        let mut found = read(&mut node, NameEntry::call_to_read(&self.name))?.pop();
        loop {
            let mut entry = NameEntry::of(found.as_ref());
            entry.current.take().ok_or_else(|| Error::NotPublished(self.name.clone()))?;
            match node.call_registry(entry.call_to_write(&self.name, found.as_ref()))? {
                RegistryReply::Conflict(winner) => found = winner,
                _ => {
                    return say("Removed the name. Its objects go within half a minute, unless a job is reading them.");
                }
            }
        }
    }
}

/// Gives the recovered `entries` each version that the nodes keep and the registry had lost, since the nodes would delete it.
/// `copied` has the entries of every registry that is replaced. Which of those keeps a name has been decided.
pub fn restore<'a>(
    entries: &mut BTreeMap<String, Entry>,
    copied: impl Iterator<Item = &'a Entry>,
    versions: Vec<ListedVersion>,
) {
    let names = copied.filter(|it| it.key.starts_with(KEY_PREFIX));
    let mut decided = Set::from_iter(names.filter_map(|it| Some(NameEntry::of(Some(it)).current?.id)));
    for ListedVersion { id, label, committed } in &versions {
        let Some(version) = committed.as_ref().filter(|_| decided.insert(*id)) else { continue };
        let key = NameEntry::key_of(&label.name);
        let mut entry = NameEntry::of(entries.get(&key));
        entry.restore(version);
        entries.insert(key.clone(), Entry { key, version: 0, value: wire::to_bytes(&entry) });
    }
    for (id, label) in Map::from_iter(versions.into_iter().map(|it| (it.id, it.label))) {
        let entry = NameEntry::of(entries.get(&NameEntry::key_of(&label.name)));
        if !entry.is_current(id) {
            let reason =
                if decided.contains(&id) { "another has that name" } else { "no node knows it to be complete" };
            let [name, user] = [&label.name, &label.user].map(|it| text::escape_controls(it));
            tell!("warning: a version of {name}, which {user} published, is deleted, since {reason}");
        }
    }
}
