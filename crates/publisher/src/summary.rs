//! Describes a plan's changes to the user.

use std::io::{self, BufWriter, Write};

use bytesize::ByteSize;
use serde_json::{Value, json};
use splitkey_catalog::state::Change;

fn get_action_name(change: &Change) -> &'static str {
    match change {
        Change::Put(_, entry) | Change::PutFile(_, entry, _) if entry.expiry.is_some() => "expire",
        Change::Put(..) | Change::PutFile(..) => "write",
        Change::Remove(_) => "remove",
        Change::SetImmutable(_, true) => "immutable",
        Change::SetImmutable(_, false) => "mutable",
        Change::SetHeld(_, true) => "hold",
        Change::SetHeld(_, false) => "release",
        Change::MarkPrivate(_) => "private",
        Change::MarkUncompared(_) => "uncompared",
        Change::MarkCompared(_) => "compared",
        Change::MarkConditional(_) => "conditional",
        Change::NameArchive(_) | Change::SetArchive(_, true) => "archive",
        Change::SetArchive(_, false) => "merge",
        Change::AllowReplacement(_) => "replace",
        Change::SetTakenDown(_, true) => "takedown",
        Change::SetTakenDown(_, false) => "lift",
    }
}

/// Returns the numbers of paths written, removed and set to expire, and of takedowns made and lifted.
fn count_changes(changes: &[Change]) -> [usize; 5] {
    ["write", "remove", "expire", "takedown", "lift"].map(|name| {
        (changes
            .iter()
            .filter(|change| get_action_name(change) == name))
        .count()
    })
}

fn summarize_as_json(changes: &[Change]) -> Value {
    let [written, removed, expiring, taken_down, lifted] = count_changes(changes);
    json!({"written": written, "removed": removed, "expiring": expiring, "taken_down": taken_down, "lifted": lifted})
}

fn summarize_changes(changes: &[Change]) -> String {
    let [written, removed, expiring, taken_down, lifted] = count_changes(changes);
    let prefixes = String::from_iter(changes.iter().filter_map(|change| match change {
        Change::SetHeld(prefix, true) => Some(format!(", {prefix} held")),
        Change::SetHeld(prefix, false) => Some(format!(", {prefix} released")),
        Change::SetArchive(prefix, true) => Some(format!(", archive {prefix} added")),
        Change::SetArchive(prefix, false) => Some(format!(", archive {prefix} removed")),
        _ => None,
    }));
    match (taken_down, lifted) {
        (0, 0) => {
            format!(
                "{written} paths written, {removed} removed, {expiring} set to expire{prefixes}"
            )
        }
        _ => format!("{taken_down} files taken down, {lifted} takedowns lifted"),
    }
}

/// Returns the path or the hash that `change` names.
fn describe_subject(change: &Change) -> String {
    match change {
        Change::SetTakenDown(blob, _) => blob.hash.to_string(),
        _ => change.get_path().cloned().unwrap_or_default().to_string(),
    }
}

/// Prints the result of a dry run.
pub(super) fn print_changes(changes: &[Change], is_json: bool) -> io::Result<()> {
    let mut output = BufWriter::new(io::stdout().lock());
    if is_json {
        let mut summary = summarize_as_json(changes);
        summary["generation"] = Value::Null;
        summary["changes"] = Value::from_iter(changes.iter().map(|change| {
            json!({"action": get_action_name(change), "subject": describe_subject(change)})
        }));
        writeln!(output, "{summary}")?;
    } else {
        for change in changes {
            writeln!(
                output,
                "{:9} {}",
                get_action_name(change),
                describe_subject(change)
            )?;
        }
        writeln!(output, "dry run: {}", summarize_changes(changes))?;
    }
    output.flush()
}

pub(super) struct Confirmation {
    pub generation: u64,
    pub uploaded_count: usize,
    pub uploaded_size: u64,
}

impl Confirmation {
    pub fn print(&self, changes: &[Change], is_json: bool) -> io::Result<()> {
        if is_json {
            let mut summary = summarize_as_json(changes);
            summary["generation"] = self.generation.into();
            summary["uploaded_blobs"] = self.uploaded_count.into();
            summary["uploaded_bytes"] = self.uploaded_size.into();
            return writeln!(io::stdout(), "{summary}");
        }
        writeln!(
            io::stdout(),
            "generation {} confirmed: {}; uploaded {} blobs ({})",
            self.generation,
            summarize_changes(changes),
            self.uploaded_count,
            ByteSize(self.uploaded_size),
        )
    }
}
