//! What a person reads first.

use super::Tally;
use crate::case::Case;
use crate::plan::Plan;
use crate::value::printable;

pub(super) fn compose(
    case: &Case,
    plan: &Plan<'_>,
    tallies: &[Tally],
    commands: &[String],
) -> String {
    let Case { origin, path, changes, conflicts, gaps, .. } = case;
    let copy = origin.copy.as_ref().map(|id| format!(" (copy {id})")).unwrap_or_default();
    let verb = if plan.has_base { "made" } else { "may have made" };
    let mut lines = Vec::new();
    if !gaps.is_empty() {
        lines.push(format!("INCOMPLETE: this list has {} gap(s).", gaps.len()));
        lines.extend(gaps.iter().map(|it| format!("  {it}")));
        lines.push(String::new());
    }
    lines.push(format!(
        "{}{copy} {verb} {changes} change(s) to {}, {conflicts} of them in conflict. {} table(s) were compared.",
        origin.loser,
        printable(path),
        plan.tables.iter().filter(|it| !it.table.is_internal).count()
    ));
    let changed = plan.tables.iter().zip(tallies).filter(|(_, it)| it.changes() > 0);
    let changed = Vec::from_iter(changed.map(|(it, tally)| (it.table.title(), tally)));
    if let Some(width) = changed.iter().map(|it| it.0.chars().count().max(5)).max() {
        lines.push(format!("\n{:width$}   inserts   updates   deletes conflicts  list", "table"));
        for (title, tally) in &changed {
            let ([inserts, updates, deletes], conflicts) = (tally.kinds, tally.in_conflict());
            let counts = format!("{inserts:9} {updates:9} {deletes:9} {conflicts:9}");
            lines.push(format!("{title:width$} {counts}  {}", tally.file));
        }
    }
    let applied: u64 = tallies.iter().map(|it| it.applied).sum();
    if applied > 0 {
        lines.push(format!(
            "\nAn earlier SQL has put back {applied} of them. Do not enter those again."
        ));
    }
    if *conflicts > 0 {
        let which = if applied > 0 {
            "those that were not entered from the earlier folder"
        } else {
            "them"
        };
        lines.push(format!("\nThe conflicts get no SQL. Enter {which} through the application:"));
        for (title, tally) in &changed {
            let reasons = tally.conflicts.iter();
            lines.extend(
                reasons.map(|(it, count)| format!("  {count} in {title}: {}", it.describe())),
            );
        }
    }
    if !commands.is_empty() {
        let count = changes - conflicts - applied;
        lines.push(format!(
            "\nTo apply the {count} without a conflict to the live database, in this folder:"
        ));
        lines.extend(commands.iter().map(|it| format!("  {it}")));
    }
    lines.join("\n") + "\n"
}
