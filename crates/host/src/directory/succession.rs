//! Each key that a node gives up signs the next, so that whoever has pinned it can follow.

use std::fs;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::keys::{PublicKey, SecretKey};
use super::{Directory, SUCCESSION};

/// Begins what is signed, so that it cannot pass for any other signature.
const LABEL: &[u8] = b"twinvol: this node's next key is ";
/// A key a month for twenty years.
const MOST_STEPS: usize = 256;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Succession {
    /// Oldest first.
    steps: Vec<Step>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Step {
    old: PublicKey,
    new: PublicKey,
    signature: String,
}

fn statement(new: PublicKey) -> Vec<u8> {
    [LABEL, &new.to_bytes()].concat()
}

impl Succession {
    pub fn leads(&self, from: PublicKey, to: PublicKey) -> bool {
        let mut heirs = vec![from];
        for Step { old, new, signature } in self.steps.iter().take(MOST_STEPS) {
            let is_signed = |signature: Vec<u8>| old.has_signed(&statement(*new), &signature);
            if heirs.contains(old) && hex::decode(signature).is_ok_and(is_signed) {
                heirs.push(*new);
            }
        }
        heirs.contains(&to)
    }

    fn add(&mut self, old: &SecretKey, new: PublicKey) {
        let signature = hex::encode(old.sign(&statement(new)));
        self.steps.push(Step { old: old.public(), new, signature });
        self.steps.drain(..self.steps.len().saturating_sub(MOST_STEPS));
    }
}

impl Directory {
    /// One that cannot be read proves nothing.
    pub fn succession(&self) -> Succession {
        let text = fs::read_to_string(self.path.join(SUCCESSION)).unwrap_or_default();
        toml_edit::de::from_str(&text).unwrap_or_default()
    }

    pub fn name_successor(&self, old: &SecretKey, new: PublicKey) -> Result<()> {
        let mut succession = self.succession();
        succession.add(old, new);
        self.replace(SUCCESSION, &toml_edit::ser::to_string(&succession)?, 0o644)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_unbroken_line_of_signatures_leads_to_a_key() {
        let keys = [(); 4].map(|()| SecretKey::generate().unwrap());
        let [first, second, third, stranger] = keys.each_ref().map(SecretKey::public);
        let mut succession = Succession::default();
        succession.add(&keys[0], second);
        succession.add(&keys[1], third);
        assert!(succession.leads(first, third) && succession.leads(second, third));
        assert!(!succession.leads(third, first) && !succession.leads(stranger, third));
        succession.steps[1].new = stranger;
        assert!(!succession.leads(first, stranger));
    }
}
