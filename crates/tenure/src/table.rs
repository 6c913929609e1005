//! Aligned columns for people to read.

use std::io::Write;

use tabwriter::TabWriter;

/// Cells are separated by tabs. The table begins with a blank line, and is left out if it has no rows.
pub fn table(heading: &str, rows: impl Iterator<Item = String>) -> String {
    let rows: Vec<String> = rows.collect();
    if rows.is_empty() {
        return String::new();
    }
    let mut aligned = TabWriter::new(Vec::new());
    writeln!(aligned, "\n{heading}\n{}", rows.join("\n")).expect("memory accepts a write");
    String::from_utf8_lossy(&aligned.into_inner().expect("memory accepts a write")).into_owned()
}
