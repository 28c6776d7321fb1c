//! What `twinvol service status` shows.

use twinvol_service::Status;

use super::Report;
use super::health::{NOT_SERVING, OF_SERVICE, SERVICE_STOPPED};
use super::summary::{labelled, wrap};

pub fn render(report: &Report, status: &Status) -> String {
    let mut rows = vec![("node", report.status.node.clone()), ("service", status.to_string())];
    // Those two say no more than the line above.
    let is_shown = |id: &str| {
        OF_SERVICE.iter().any(|it| it.id == id) && id != NOT_SERVING.id && id != SERVICE_STOPPED.id
    };
    let problems = report.findings.iter().filter(|it| is_shown(&it.id));
    rows.extend(problems.map(|it| ("problem", format!("{}: {}", it.id, it.message))));
    if let Some(plan) = &status.settings {
        let fence = if plan.has_fence { ", once the fence command has succeeded" } else { "" };
        let after = |seconds: Option<u32>, what: &str| {
            seconds.map_or("never".into(), |seconds| format!("{seconds} s after {what}{fence}"))
        };
        rows.push(("mount", plan.mount_point().unwrap_or("none").into()));
        rows.extend((!plan.units.is_empty()).then(|| ("units", plan.units.join(" "))));
        rows.extend((!plan.optional.is_empty()).then(|| ("optional", plan.optional.join(" "))));
        rows.extend(plan.has_check.then(|| ("check", "a command".into())));
        rows.extend(plan.address.clone().map(|address| ("address", address)));
        rows.push(("takeover", after(plan.takeover_seconds, "the other node falls silent")));
        rows.push(("alone", after(plan.alone_after_seconds, "a boot, if it served last")));
    }
    rows.iter().map(|(label, value)| labelled(label, &wrap(value))).collect()
}
