//! The text of an ACL file. One line that is wrong refuses all of it.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::User;

#[derive(Default, PartialEq)]
pub struct Users(pub BTreeMap<String, Arc<User>>);

impl Users {
    pub fn parse(bytes: &[u8]) -> Result<Users, String> {
        let (text, is_utf8) = (String::from_utf8_lossy(bytes), str::from_utf8(bytes).is_ok());
        if text.chars().any(|it| it.is_control() && !it.is_ascii_whitespace()) {
            return Err("it is not plain UTF-8 text: it may be UTF-16, binary, or zeroed by a crash".into());
        }
        let mut users = Users::default();
        for (line, number) in text.lines().flat_map(|line| line.split('\r')).zip(1..) {
            // Files that were joined have a byte-order mark each.
            let line = line.trim_start_matches('\u{feff}').trim_ascii();
            if !line.is_empty() && !line.starts_with('#') {
                if !is_utf8 && line.contains(char::REPLACEMENT_CHARACTER) {
                    return Err(format!("line {number}: it is not UTF-8"));
                }
                users.add(line).map_err(|error| format!("line {number}: {error}"))?;
            }
        }
        // The default user would stay open to all, unnoticed.
        if let Some(name) = users.0.keys().find(|name| name.eq_ignore_ascii_case("default"))
            && !users.0.contains_key("default")
        {
            return Err(format!("it has the user {name:?} and no \"default\", but names are case-sensitive"));
        }
        if users.0.is_empty() { Err("it has no users".into()) } else { Ok(users) }
    }

    fn add(&mut self, line: &str) -> Result<(), String> {
        // It would join a prohibition to the pattern or the password before it.
        if let Some(space) = line.chars().find(|letter| letter.is_whitespace() && !letter.is_ascii()) {
            return Err(format!("it has U+{:04X}, which only looks like a space", u32::from(space)));
        }
        let rest = line.split_once([' ', '\t']).filter(|(first, _)| first.eq_ignore_ascii_case("user"));
        let user = User::parse(rest.ok_or("expected 'user NAME RULES'")?.1)?;
        // The rules that scripts carry are spelt out, and must be within the limits too.
        User::parse(&user.rights.text)?;
        match self.0.insert(user.name().into(), Arc::new(user)) {
            Some(earlier) => Err(format!("the user {:?} has an earlier line", earlier.name())),
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Rights;

    const CLEAN: &str =
        "user a on >secret ~a:* +@read (+set %W~b:*)\nuser b off db=1,15 &news +@all -debug\n";

    #[test]
    fn a_file_means_the_same_however_it_was_saved() {
        let clean = Users::parse(CLEAN.as_bytes()).unwrap();
        let listed = String::from_iter(clean.0.values().map(|user| format!("{user}\n")));
        for saved in [
            format!("\u{feff}{}", CLEAN.replace('\n', "\r\n")),
            CLEAN.replace('\n', "\r"),
            CLEAN.replace('\n', "\n\u{feff}"),
            format!("#teams\n\n  # and more\n{}", CLEAN.replace('\n', " # why +@all\n")),
            CLEAN.replace(' ', " \t").replace('(', "( ").replace(')', " )").trim_end().into(),
            CLEAN.replace("user", "USER").replace(" on", " ON sanitize-payload").replace("+set", "+SET"),
            listed,
        ] {
            assert!(Users::parse(saved.as_bytes()).unwrap() == clean, "{saved:?}");
        }
        assert!(Users::parse(b"user of_redis_8 +@all -@json +@search").is_ok());
        for Rights { text, .. } in clean.0.values().map(|user| &*user.rights) {
            assert_eq!(Rights::from_text(text).unwrap().text, *text);
        }
    }

    #[test]
    fn an_error_names_its_place_and_cause_and_no_password() {
        let many = String::from_iter((0..257).map(|number| format!(" ~{number}")));
        for (rest, cause) in [
            ("user c >my hunter2", "line 3: rule 2: it is no rule"),
            ("user c #hunter2", "rule 1: a password's hash"),
            ("user c on > hunter2", "the password is empty"),
            ("hunter2", "line 3: expected 'user"),
            ("user c +@all -flushal", "no command or subcommand \"flushal\""),
            ("user c -@dangrous", "no category"),
            ("user c +select|1", "db=1,2"),
            ("user c db=16", "from 0 to 15"),
            ("user c %X~a", "%R~"),
            ("user c (+get ~a", "not closed"),
            ("user c (on)", "no rule"),
            ("user c +@all ~a\u{a0}-del", "U+00A0"),
            ("user a", "earlier line"),
            ("user Default off", "case-sensitive"),
            ("u\0s\0e\0r\0", "UTF-16"),
            (&format!("user c{many}"), "256 patterns"),
            (&format!("user c{}", " ()".repeat(17)), "16 selectors"),
            (&format!("user c{}", " on".repeat(6000)), "16 KiB"),
        ] {
            let error = Users::parse(format!("{CLEAN}{rest}").as_bytes()).err().unwrap();
            assert!(error.contains(cause) && !error.contains("hunter2"), "{error}");
        }
        assert_eq!(Users::parse(b"# nobody\n").err().unwrap(), "it has no users");
        assert_eq!(Users::parse(b"# caf\xe9\nuser a >\xe9").err().unwrap(), "line 2: it is not UTF-8");
    }
}
