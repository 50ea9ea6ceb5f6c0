//! Describes a plan's changes to the user.

use std::io::{self, BufWriter, Write};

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
        Change::NameArchive(_) | Change::SetArchive(_, true) => "archive",
        Change::SetArchive(_, false) => "merge",
        Change::AllowReplacement(_) => "replace",
        Change::SetTakenDown(_, true) => "takedown",
        Change::SetTakenDown(_, false) => "lift",
    }
}

pub(super) fn summarize_changes(changes: &[Change]) -> String {
    let [written, removed, expiring, taken_down, lifted] =
        ["write", "remove", "expire", "takedown", "lift"].map(|name| {
            (changes
                .iter()
                .filter(|change| get_action_name(change) == name))
            .count()
        });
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

pub(super) fn print_changes(changes: &[Change]) -> io::Result<()> {
    let mut output = BufWriter::new(io::stdout().lock());
    for change in changes {
        write!(output, "{:9} ", get_action_name(change))?;
        match (change, change.get_path()) {
            (Change::SetTakenDown(blob, _), _) => writeln!(output, "{}", blob.hash)?,
            (_, path) => writeln!(output, "{}", path.cloned().unwrap_or_default())?,
        }
    }
    writeln!(output, "dry run: {}", summarize_changes(changes))?;
    output.flush()
}
