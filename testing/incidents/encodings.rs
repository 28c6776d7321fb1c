//! The files that people edit, as other systems' editors save them.

use std::fs;

use crate::support::*;

fn with_mark(text: &str) -> String {
    format!("\u{feff}{}", text.replace('\n', "\r\n"))
}

fn in_utf_16(text: &str) -> Vec<u8> {
    text.encode_utf16().flat_map(u16::to_le_bytes).collect()
}

#[test]
fn settings_keys_and_inventories_work_with_byte_order_marks_and_in_utf_16() {
    let fleet = Fleet::new();
    let pair = fleet.enlist("york", depot());
    let (inventory, key) = (fleet.file("inventory"), pair.a.settings.dir.join("key"));
    let files =
        [inventory, key, pair.a.config_file()].map(|it| (fs::read_to_string(&it).unwrap(), it));
    let editors: [fn(&str) -> Vec<u8>; 3] = [
        |text| with_mark(text).into(),
        |text| in_utf_16(&with_mark(text)),
        // Joined from a file for each line.
        |text| String::from_iter(text.split_inclusive('\n').map(with_mark)).into(),
    ];
    for save in editors {
        pair.a.stop();
        files.iter().for_each(|(text, path)| fs::write(path, save(text)).unwrap());
        pair.a.start();
        pair.wait_for("connected");
        fleet.run(&["status", "--timeout", "30s"]).ok();
    }
}

#[test]
fn a_file_in_another_encoding_is_refused_with_its_line_and_the_cause() {
    let (fleet, pair) = (Fleet::new(), depot().init());
    let settings = fs::read_to_string(pair.a.config_file()).unwrap();
    let in_latin_1 = [b"\n# D\xe9p\xf4t\n", settings.as_bytes()].concat();
    for (bytes, line) in [(in_latin_1, 2), (in_utf_16(&settings), 1)] {
        fs::write(pair.a.config_file(), bytes).unwrap();
        let message = pair.a.run("serve", &[]).refused();
        assert_mentions(&message, &format!("line {line} is not utf-8"));
        assert!(!message.contains("twinvol init"), "{message}");
    }
    fs::write(fleet.file("inventory"), in_utf_16("york a:1 key\n")).unwrap();
    assert_mentions(&fleet.run(&["status"]).stderr, "line 1 is not utf-8");
}
