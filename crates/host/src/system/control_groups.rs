//! Which of systemd's units a control group belongs to.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Where the second version is, beside the first or alone.
const ROOTS: [&str; 2] = ["/sys/fs/cgroup/unified", "/sys/fs/cgroup"];

/// The unit of a control group's path. One with the same name in a container or a user's session is another.
pub fn unit_of(path: &str) -> Option<&str> {
    path.split('/').find(|it| !it.is_empty() && !it.ends_with(".slice"))
}

/// Services and sockets, by the inodes of their groups. The one that this process runs in is left out.
pub fn other_units() -> BTreeMap<u64, String> {
    let mut units = BTreeMap::new();
    if let Some(root) = ROOTS.iter().find(|it| Path::new(it).join("cgroup.procs").exists()) {
        collect(root, "", &mut units);
    }
    let own = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let own = own.lines().find_map(|it| unit_of(it.strip_prefix("0::")?));
    units.retain(|_, unit| Some(unit.as_str()) != own);
    units
}

fn collect(root: &str, path: &str, units: &mut BTreeMap<u64, String>) {
    for entry in fs::read_dir(format!("{root}{path}")).into_iter().flatten().flatten() {
        let path = format!("{path}/{}", entry.file_name().display());
        let unit = unit_of(&path);
        if entry.file_type().is_ok_and(|it| it.is_dir())
            && unit.is_none_or(|it| it.ends_with(".service") || it.ends_with(".socket"))
        {
            units.extend(entry.metadata().ok().map(|it| it.ino()).zip(unit.map(str::to_owned)));
            collect(root, &path, units);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_unit_in_a_container_or_a_session_is_not_the_machines() {
        for (path, unit) in [
            ("/system.slice/system-db.slice/db@1.service/workers", Some("db@1.service")),
            ("/machine.slice/box.scope/system.slice/db@1.service", Some("box.scope")),
            ("/user.slice/user@0.service/app.slice/db@1.service", Some("user@0.service")),
            ("/", None),
        ] {
            assert_eq!(unit_of(path), unit);
        }
    }

    #[test]
    fn a_socket_units_group_is_found() {
        let root = tempfile::tempdir().unwrap();
        for unit in ["till.socket", "till.service", "box.scope/db.service"] {
            fs::create_dir_all(root.path().join("system.slice").join(unit)).unwrap();
        }
        let mut units = BTreeMap::new();
        collect(root.path().to_str().unwrap(), "", &mut units);
        let mut names = Vec::from_iter(units.into_values());
        names.sort();
        assert_eq!(names, ["till.service", "till.socket"]);
    }
}
