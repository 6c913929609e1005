//! Keeps credentials out of the store's errors. The library quotes its settings and files, and a server quotes requests.

use std::env;

/// In the names of environment variables. A file's variable is among them, since it may be given the file's text.
const SECRET_WORDS: [&str; 6] = ["KEY", "SECRET", "TOKEN", "PASSWORD", "CREDENTIAL", "SERVICE_ACCOUNT"];
/// Replacing a shorter value would garble the message, and show what the value is.
const SHORTEST_SECRET: usize = 6;
/// Of a secret that is quoted in pieces, or with some characters escaped.
const SHORTEST_PIECE: usize = 12;
/// A longer word is taken for a token, which may have come from the cloud and be in no variable.
const LONGEST_WORD: usize = 100;

pub(super) fn variables() -> Vec<(String, String)> {
    let text = |text: std::ffi::OsString| text.to_string_lossy().into_owned();
    env::vars_os().map(|(name, value)| (text(name), text(value))).collect()
}

/// For an error in the settings. A parser quotes the text that it did not expect, which may be a whole key file.
pub(super) fn without_quotations(text: &str) -> String {
    match text.find('"').zip(text.rfind('"')) {
        Some((first, last)) => format!("{}\"...\"{}", &text[..first], &text[last + 1..]),
        None => text.to_owned(),
    }
}

pub(super) fn without_secrets(text: &str, variables: &[(String, String)]) -> String {
    // The rest of a refusal repeats the request, with its token.
    let end = ["</Message>", "</Code>"].iter().find_map(|tag| Some(text.find(tag)? + tag.len()));
    let mut text = text[..end.unwrap_or(text.len())].to_owned();
    for (name, value) in variables {
        let login = value.split_once("://").and_then(|(_, rest)| Some(rest.rsplit_once('@')?.0));
        let secret = Some(&value[..]).filter(|_| SECRET_WORDS.iter().any(|word| name.contains(word)));
        if let Some(login) = login.filter(|login| !login.is_empty()) {
            text = text.replace(&format!("{login}@"), "...@");
        }
        let Some(secret) = secret.filter(|secret| secret.len() >= SHORTEST_SECRET) else { continue };
        let pieces = secret.split(|it: char| !it.is_ascii_alphanumeric());
        for piece in [secret].into_iter().chain(pieces.filter(|piece| piece.len() >= SHORTEST_PIECE)) {
            text = text.replace(piece, &format!("${name}"));
        }
    }
    let is_between_words = |it: char| !it.is_ascii_alphanumeric() && !"+/=_-%".contains(it);
    let is_token =
        |word: &&str| word.split('/').any(|it| it.len() > LONGEST_WORD / 2) && word.len() > LONGEST_WORD;
    let tokens = Vec::from_iter(text.split(is_between_words).filter(is_token).map(str::to_owned));
    tokens.iter().fold(text, |text, token| text.replace(token, "...")).replace(char::is_control, " ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_form_of_a_secret_is_left() {
        let key = r#"{"type": "service_account", "private_key": "BEGIN\nSesameSesameSesame\nEND"}"#;
        let token = "Sesame".repeat(30);
        for (name, value, text) in [
            ("GOOGLE_SERVICE_ACCOUNT", key, format!("Unable to open {key}: no such file")),
            ("GOOGLE_APPLICATION_CREDENTIALS", key, format!("Unable to open {key:?}")),
            ("AZURE_STORAGE_SAS_KEY", "sv=1&sig=SesameSesame+a=", "Unable: ?sig=SesameSesame%2Ba%3D".into()),
            ("AWS_ENDPOINT", "http://ana:Sesame@host", "Unable to GET http://ana:Sesame@host/a".into()),
            ("", "", "Unable: <Code>A</Code><Message>b</Message><Token-0>Sesame</Token-0>".into()),
            ("", "", format!("Unable to use the token {token}.")),
            ("", "", without_quotations(&format!("Unable to decode: string {key:?}, expected a struct"))),
        ] {
            let shown = without_secrets(&text, &[(name.into(), value.into())]);
            assert!(shown.starts_with("Unable") && !shown.contains("Sesame"), "{shown}");
        }
    }
}
