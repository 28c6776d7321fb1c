//! The names of volumes, nodes, operators and pairs.

/// Names go into URIs, metric labels and unit names, so they are kept plain.
pub fn check_name(name: &str) -> Result<String, String> {
    let plain = name.len() <= 63
        && name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    plain.then(|| name.to_owned()).ok_or_else(|| {
        "use 1 to 63 letters, digits, '-', '_' or '.', starting with a letter or digit".to_owned()
    })
}
