//! A rule's pattern for keys or channels.

use tenure_commands::Pattern;

/// Of trying any rule on a name, in bytes that an automaton reads.
pub const RULE_EFFORT: usize = 4;

pub struct Glob {
    pub text: String,
    /// Nearly all are a prefix and a star, which need none. One takes 8 KiB.
    automaton: Option<Pattern>,
}

impl Glob {
    pub fn new(text: &str) -> Result<Glob, String> {
        let is_plain = !text.trim_end_matches('*').contains(['*', '?', '[', '\\']);
        let automaton = (!is_plain).then(|| Pattern::new(text.as_bytes())).transpose();
        Ok(Glob { text: text.into(), automaton: automaton.map_err(|_| "the pattern is too long")? })
    }

    pub fn is_all(&self) -> bool {
        self.text == "*"
    }

    pub fn has_automaton(&self) -> bool {
        self.automaton.is_some()
    }

    pub fn effort(&self, name: &[u8]) -> usize {
        RULE_EFFORT + if self.has_automaton() { name.len() } else { 0 }
    }

    pub fn matches(&self, name: &[u8]) -> bool {
        match &self.automaton {
            Some(automaton) => automaton.matches(name),
            None if self.text.ends_with('*') => name.starts_with(self.text.trim_end_matches('*').as_bytes()),
            None => name == self.text.as_bytes(),
        }
    }
}
