//! Which node sends, and what its backups have.

use super::*;

/// The node's next try writes its plan, and gets no further.
fn leave_unfinished(node: &Node, folder: &Path) {
    let (data, aside) = (folder.join("sent/data"), folder.join("aside"));
    fs::create_dir_all(&data).and_then(|()| fs::rename(&data, &aside)).unwrap();
    fs::write(&data, "").unwrap();
    backup(&["run", dir(node)]).refused();
    fs::remove_file(&data).and_then(|()| fs::rename(&aside, &data)).unwrap();
}

fn copies(url: &str) -> Vec<String> {
    let all = list(url).into_iter().flat_map(|it| it["copies"].as_array().unwrap().clone());
    all.map(|it| it["name"].as_str().unwrap().into()).collect()
}

/// Returns what the loser, b, had.
fn diverge_and_resolve(pair: &Pair, mut of_b: Record) -> Record {
    pair.separate();
    Record::written(&pair.a, [20]);
    of_b.write(&pair.b, [30]);
    pair.rejoin("diverged");
    resolve(&pair.a, "a", &[]).ok();
    pair.wait_for("connected");
    wait_until("a has the copy", || {
        divergence_copies(&pair.a).iter().any(|it| it["complete"] == true)
    });
    of_b
}

/// Q46. The plan is made to say what it would if the sale had come just after its snapshot.
#[test]
fn a_run_names_no_earlier_backup_that_lacks_the_last_sale() {
    let pair = depot().size_bytes(16 * MIB).start();
    let (folder, _) = set_folder(&pair, &[]);
    let mut record = Record::written(&pair.a, 0..10);
    pair.assert_level(&record);
    leave_unfinished(&pair.a, &folder);
    record.write(&pair.a, [10]);
    let path = fs::read_dir(folder.join("sent/begun")).unwrap().flatten().next().unwrap().path();
    let mut plan = load(&path);
    let tip = plan["tip"].as_array_mut().unwrap();
    let sales = tip.iter_mut().max_by_key(|it| it["count"].as_u64()).unwrap();
    sales["count"] = (sales["count"].as_u64().unwrap() + 1).into();
    save(&path, plan);
    record.assert_in_image(&restore_by_hand(&folder, &send(&pair.a)));
}

/// Q47. Its record is made to say what it would if a block had been unreadable, or it had not arrived whole.
#[test]
fn a_copy_is_sent_again_once_it_is_more_whole() {
    let pair = depot().size_bytes(16 * MIB).cuttable().start();
    let (folder, url) = set_folder(&pair, &[]);
    let of_b = diverge_and_resolve(&pair, Record::written(&pair.a, 0..10));
    send(&pair.a);
    let partial = json!(["it never arrived whole, and mixes older and newer blocks"]);
    for (count, field, value) in [(2, "unreadable_blocks", json!(1)), (3, "notes", partial)] {
        let path = folder.join(format!("sent/backups/{}.json.zst", copies(&url).pop().unwrap()));
        let mut record = load(&path);
        record[field] = value;
        save(&path, record);
        send(&pair.a);
        send(&pair.a);
        assert_eq!(copies(&url).len(), count);
    }
    of_b.assert_in_image(&restore_by_hand(&folder, &copies(&url)[2]));
}

/// Q47.
#[test]
fn a_full_backup_frees_a_copy_from_its_damaged_base() {
    let pair = depot().size_bytes(16 * MIB).cuttable().start();
    let (folder, url) = set_folder(&pair, &[]);
    let record = Record::written(&pair.a, 0..10);
    let first = send(&pair.a);
    let layer = load(&folder.join(format!("sent/backups/{first}.json.zst")))["layer"].clone();
    let sums = load(&folder.join(layer.as_str().unwrap()))["packs"][0]["sums"].clone();
    fs::write(folder.join(sums.as_str().unwrap()), "rot").unwrap();
    let of_b = diverge_and_resolve(&pair, record);
    assert_mentions(&backup(&["run", dir(&pair.a)]).refused(), "--full");
    backup(&["run", dir(&pair.a), "--full"]).ok();
    backup(&["prune", &url, "--keep", "1"]).ok();
    backup(&["check", &url]).ok();
    of_b.assert_in_image(&restore_by_hand(&folder, &copies(&url)[0]));
}

/// Q48.
#[test]
fn a_pair_that_has_lost_the_newest_backups_writes_goes_on_sending() {
    let pair = depot().size_bytes(16 * MIB).cuttable().start();
    let (folder, url) = set_folder(&pair, &[]);
    let mut record = Record::written(&pair.a, 0..10);
    send(&pair.a);
    pair.separate();
    Record::written(&pair.a, [20]);
    let lost = send_alone(&pair.a);
    pair.a.kill();
    store_files().for_each(|it| _ = fs::remove_file(data_dir(&pair.a).join(it)));
    pair.a.start();
    pair.rejoin("connected");
    record.write(&pair.b, [30]);
    let last = send(&pair.b);
    record.assert_in_image(&restore_by_hand(&folder, &last));
    assert_eq!(current(&url), [lost, last]);
}

/// Q48.
#[test]
fn an_idle_holder_in_a_cut_sends_nothing_after_the_other_nodes_backup() {
    let pair = depot().config("access = 'exclusive'\nhold_grace = '1h'").cuttable().start();
    let (_, url) = set_folder(&pair, &[]);
    let mut holder = pair.b.client();
    holder.write(0, &[7; 4096]).unwrap();
    send(&pair.b);
    pair.separate();
    pair.a.run("hold", &["--take", "--yes"]).ok();
    Record::written(&pair.a, [1]);
    let newest = send_alone(&pair.a);
    assert_mentions(&backup(&["run", dir(&pair.b)]).refused(), "newer than this node's volume");
    assert_eq!(current(&url), [newest]);
}

/// Q48.
#[test]
fn a_pair_knows_its_backups_after_a_promote() {
    let pair = depot().size_bytes(16 * MIB).start();
    let (folder, _) = set_folder(&pair, &[]);
    let record = Record::written(&pair.a, 0..10);
    send(&pair.a);
    pair.a.run("snapshot", &["monday"]).ok();
    Record::written(&pair.a, [3]);
    pair.wait_for("connected");
    go_back(&pair, "monday");
    pair.a.run("release", &["offsite.000001", "--yes"]).ok();
    record.assert_in_image(&restore_by_hand(&folder, &send(&pair.a)));
}

/// Q48.
#[test]
fn a_second_pair_leaves_an_unfinished_first_backup_alone() {
    let [york, other] = [(); 2].map(|()| depot().size_bytes(16 * MIB).start());
    let (folder, url) = set_folder(&york, &[]);
    york.assert_level(&Record::written(&york.a, 0..10));
    other.assert_level(&Record::written(&other.a, 0..10));
    leave_unfinished(&york.a, &folder);
    backup(&["set", dir(&other.a), "--to", &url]).ok();
    assert_mentions(&backup(&["run", dir(&other.a)]).refused(), "another volume");
    send(&york.a);
    assert!(each(&list(&url), "name")[0].starts_with("000001-"));
}

/// Q48.
#[test]
fn either_node_of_a_rebuilt_pair_sends_its_first_backup() {
    let [old, new] = [(); 2].map(|()| depot().size_bytes(16 * MIB).start());
    let (folder, url) = set_folder(&old, &[]);
    let mut record = Record::written(&old.a, 0..10);
    send(&old.a);
    new.a.run("restore", &["--from", &url, "--yes"]).ok();
    new.assert_level(&record);
    wait_until("b has the note", || !entries(new.b.run("snapshots", &["--json"])).is_empty());
    new.a.kill();
    new.b.wait_for("separated");
    record.write(&new.b, [20]);
    backup(&["set", dir(&new.b), "--to", &url]).ok();
    record.assert_in_image(&restore_by_hand(&folder, &send_alone(&new.b)));
}

/// Q47.
#[test]
fn a_copy_that_was_dropped_with_the_newest_backup_goes_with_the_next() {
    let pair = depot().size_bytes(16 * MIB).cuttable().start();
    let (_, url) = set_folder(&pair, &[]);
    let record = Record::written(&pair.a, 0..10);
    send(&pair.a);
    diverge_and_resolve(&pair, record);
    let newest = send(&pair.a);
    backup(&["prune", &url, "--keep", "9", "--drop", &newest, "--drop", &copies(&url)[0]]).ok();
    backup(&["run", dir(&pair.a), "--full"]).ok();
    assert_eq!(copies(&url).len(), 1);
}

/// Q50.
#[test]
fn set_takes_a_new_secret_by_itself() {
    let pair = depot().size_bytes(16 * MIB).init();
    let set = |variables: &[(&str, &str)]| {
        let mut command = tied_command(BINARY);
        command.env_clear().envs(variables.iter().copied());
        run(command.args(["backup", "set", dir(&pair.a), "--to", YORK])).ok();
        fs::read_to_string(pair.a.settings.dir.join("backup-key")).unwrap()
    };
    let endpoint = ("AWS_ENDPOINT_URL", "http://127.0.0.1:9");
    set(&[endpoint, ("AWS_ACCESS_KEY_ID", "york"), ("AWS_SECRET_ACCESS_KEY", "first")]);
    let key = set(&[("AWS_SECRET_ACCESS_KEY", "second")]);
    assert!(key.contains("york") && key.contains("second"), "{key}");
}
