use std::fs;

use clap::{CommandFactory, ValueHint};

use super::*;
use crate::Cli;

fn read(words: &[&str], variables: &[(&str, &str)]) -> Result<Settings> {
    let environment = variables.iter().map(|&(name, value)| (name.into(), value.into()));
    Settings::read(Cli::command(), ["tenure"].iter().chain(words).map(OsString::from), environment)
}

fn refusal(words: &[&str], variables: &[(&str, &str)]) -> String {
    format!("{:#}", read(words, variables).unwrap_err())
}

/// With its subcommand's name, its own and its variable's. A pattern of keys may be any text, so it has its own test.
fn for_every_flag(test: impl Fn(&Arg, &str, &str, &str)) {
    let mut command = Cli::command();
    command.build();
    for subcommand in command.get_subcommands() {
        for flag in subcommand.get_arguments().filter(|it| is_switch(it) || it.get_action().takes_values()) {
            let (Some(long), Some(variable)) = (flag.get_long(), variable_of(flag)) else { continue };
            if flag.get_value_names().is_none_or(|names| names[0] != "GLOB") {
                test(flag, subcommand.get_name(), &format!("--{long}"), &variable);
            }
        }
    }
}

#[test]
fn a_pattern_of_keys_is_taken_as_it_is_or_refused() {
    for pattern in ["trip:*", "user:a@b.c:*", "https://*", "a # b"] {
        let flag = format!("--match={pattern}");
        assert_eq!(read(&["rewind", &flag], &[]).unwrap().words, ["tenure", "rewind", &flag]);
        let from_variable = read(&["rewind"], &[("TENURE_MATCH", pattern)]).unwrap();
        assert_eq!(from_variable.variables["TENURE_MATCH"], Some(pattern.into()));
    }
    for form in ["_\r", "_\r\n", " _ ", "\u{feff}_", "_\u{a0}", "\"_\"", "'_'\r", "“_”"] {
        let said = refusal(&["rewind", &format!("--match={}", form.replace('_', "trip:*"))], &[]);
        assert!(said.starts_with("--match") && said.contains("square brackets"), "{said}");
        let said = refusal(&["rewind"], &[("TENURE_MATCH", &form.replace('_', "trip:*"))]);
        assert!(said.starts_with("TENURE_MATCH") && said.contains("square brackets"), "{said}");
    }
    assert_eq!(read(&["rewind"], &[("TENURE_MATCH", "")]).unwrap().variables["TENURE_MATCH"], None);
}

#[test]
fn every_flag_and_variable_reads_the_same_however_it_was_saved() {
    for_every_flag(|flag, subcommand, name, variable| {
        let clean = if is_switch(flag) { "true" } else { "a.b" };
        let as_flag = |value: &str| read(&[subcommand, &format!("{name}={value}")], &[]).unwrap();
        let as_variable = |variable: &str, value: &str| read(&[subcommand], &[(variable, value)]).unwrap();
        for form in ["_\r", "_\r\n", " _ ", "\u{feff}_", "_\u{a0}", "\"_\"", "'_'\r", "“_”", "\" _ \""] {
            let value = form.replace('_', clean);
            assert_eq!(as_flag(&value), as_flag(clean));
            assert_eq!(as_variable(variable, &value), as_variable(variable, clean));
        }
        for untidy in [format!("\u{feff}{variable}"), format!("{variable} ")] {
            assert_eq!(as_variable(&untidy, clean), as_variable(variable, clean));
        }
        for unset in
            ["", "\r", "\"\""].into_iter().chain(["False\r", "0"].into_iter().filter(|_| is_switch(flag)))
        {
            assert_eq!(as_variable(variable, unset).variables[variable], None);
        }
        for form in ["_ # why", "\"_", "_\u{200b}c", "_\u{1b}"] {
            assert!(refusal(&[subcommand], &[(variable, &form.replace('_', clean))]).starts_with(variable));
        }
    });
}

#[test]
fn no_flag_or_variable_shows_a_password_that_it_was_given() {
    for_every_flag(|flag, subcommand, name, variable| {
        let mut values = vec!["redis://:Sesame@host:1", "rediss://host:1?password=Sesame"];
        if flag.get_value_hint() != ValueHint::AnyPath {
            values.extend(["Sesame@host:1", "host:1,Password=Sesame"]);
        } else if ["secret", "password", "key"].iter().any(|word| name.contains(word)) {
            values.extend([
                "Sesame",
                "ab/Sesame",
                "/Sesame/ab",
                "ab/Sesame=",
                "-----BEGIN PRIVATE KEY-----\nSesame/\n",
            ]);
        }
        for value in values {
            let joined = format!("{name}={value}");
            for said in [refusal(&[subcommand, &joined], &[]), refusal(&[subcommand], &[(variable, value)])] {
                assert!(!said.contains("Sesame"), "{said}");
            }
        }
    });
    assert!(!refusal(&["import", "redis://:Sesame@host:1"], &[]).contains("Sesame"));
}

#[test]
fn a_list_may_have_spaces_quotes_and_spare_commas() {
    let words = |list: &[&str]| {
        read(&[&["init\r", "--zones"], list, &["--copies", "2"]].concat(), &[]).unwrap().words
    };
    assert_eq!(words(&["a,b"]), ["tenure", "init", "--zones=a,b", "--copies=2"]);
    for list in [&["a, b"][..], &["a ,b,\r"], &["\"a\", \"b\""], &["'a, b'"], &["a,", "b"], &["a", ",", "b,"]]
    {
        assert_eq!(words(list), words(&["a,b"]));
    }
    assert!(refusal(&["init", "--pool", "a:1", "\r"], &[]).contains("line endings"));
}

#[test]
fn a_switch_that_is_turned_off_on_the_command_line_overrides_its_variable() {
    let settings = read(&["restore", "--overwrite=no", "--check\r"], &[("TENURE_OVERWRITE", "yes")]).unwrap();
    assert_eq!(settings.words, ["tenure", "restore", "--check"]);
    assert_eq!(settings.variables["TENURE_OVERWRITE"], None);
}

#[test]
fn a_directory_that_was_begun_under_an_untidy_name_is_never_left_for_an_empty_one() {
    let parent = tempfile::tempdir().unwrap();
    let [tidy, untidy] = ["data", "data\r"].map(|name| format!("{}/{name}", parent.path().display()));
    let used = || read(&["memory"], &[("TENURE_DIR", &untidy)]).unwrap().variables["TENURE_DIR"].clone();
    assert_eq!(used().unwrap(), *tidy);
    fs::create_dir(&untidy).unwrap();
    assert_eq!(used().unwrap(), *untidy);
    fs::create_dir(&tidy).unwrap();
    assert!(refusal(&["memory", "--dir", &untidy], &[]).contains("both"));
    for path in ["~/data", "$HOME/data", "C:\\data"] {
        assert!(read(&["memory", "--dir", path], &[]).is_err());
    }
}
