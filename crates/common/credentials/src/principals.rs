//! The file that defines the principals.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use stampede_protocol::handshake::AccessLevel;
use stampede_protocol::operation::is_reserved_table;
use stampede_protocol::principal::{Action, Capability, Principal, PrincipalDefinition};

use crate::MIN_TOKEN_BYTES;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Section {
    /// It is converted afterward, because the error for a wrong type would quote the token.
    tokens: toml::Value,
    #[serde(default)]
    tables: BTreeMap<String, Vec<Action>>,
    #[serde(default)]
    feeds: BTreeSet<String>,
    #[serde(default)]
    capabilities: BTreeSet<Capability>,
}

/// Returns each token in the file's `text` with its principal. The error contains no token.
pub(crate) fn parse_principals(text: &str) -> Result<Vec<(String, Principal)>, String> {
    let sections: toml::Table = text.parse().map_err(|error: toml::de::Error| {
        let preceding_bytes = text.bytes().take(error.span().map_or(0, |span| span.start));
        let line_number = preceding_bytes.filter(|&byte| byte == b'\n').count() + 1;
        format!("line {line_number}: {}", error.message())
    })?;
    let mut tokens = Vec::new();
    for (name, section) in sections {
        let (secrets, principal) = parse_section(&name, section)
            .map_err(|message| format!("principal {name:?}: {message}"))?;
        tokens.extend(secrets.into_iter().map(|secret| (secret, principal)));
    }
    Ok(tokens)
}

fn parse_section(name: &str, section: toml::Value) -> Result<(Vec<String>, Principal), String> {
    if !section.is_table() {
        return Err("expected a section that starts with [NAME]".to_owned());
    }
    if AccessLevel::ALL.iter().any(|level| level.to_string() == name) {
        return Err(format!("the name belongs to the tokens in {name}.token"));
    }
    let Section { tokens, tables, feeds, capabilities } =
        section.try_into().map_err(|error| error.to_string().trim_end().replace('\n', " "))?;
    let is_valid = |token: &String| {
        token.len() >= MIN_TOKEN_BYTES && token.bytes().all(|byte| byte.is_ascii_graphic())
    };
    let tokens = tokens.try_into::<Vec<String>>().ok().filter(|tokens| tokens.iter().all(is_valid));
    let tokens = tokens.ok_or(format!(
        "tokens must be a list of strings of at least {MIN_TOKEN_BYTES} ASCII characters without spaces"
    ))?;
    if let Some(table) = tables.keys().find(|table| is_reserved_table(table.as_bytes())) {
        return Err(format!("table {table:?} is reserved"));
    }
    let tables = tables.into_iter().map(|(table, actions)| (table.into_bytes(), actions)).collect();
    let definition = PrincipalDefinition { name: name.to_owned(), tables, feeds, capabilities };
    let principal = Principal::intern_definition(definition)
        .ok_or("the server has loaded 65,536 different definitions since its start; restart it")?;
    Ok((tokens, principal))
}

#[cfg(test)]
mod tests {
    use super::*;

    const TOKEN: &str = "a-secret-of-twenty-six-bytes";

    #[test]
    fn file_with_a_byte_order_mark_and_crlf_defines_its_principals() {
        let text = format!(
            "\u{feff}[shop]\r\ntokens = ['{TOKEN}']\r\ntables.stock = ['read', 'add:available']\r\n"
        );
        let [(token, principal)] = &parse_principals(&text).unwrap()[..] else { panic!() };
        assert_eq!((token.as_str(), principal.name.as_str()), (TOKEN, "shop"));
        let expected = [Action::Read, Action::Add(Some("available".to_owned()))];
        assert_eq!(principal.tables[&b"stock"[..]], expected);
    }

    #[test]
    fn invalid_file_names_its_cause_and_no_token() {
        for (text, expected) in [
            ("[shop]\ntokens = ['TOKEN", "line 2"),
            ("[shop]\ntokens = [TOKEN]", "line 2"),
            ("[shop]\ntokens = 'TOKEN'", "a list of strings"),
            ("[shop]\ntokens = ['short']", "at least 16"),
            ("[shop]\ntoken = ['TOKEN']", "unknown field `token`"),
            ("shop = 'TOKEN'", "[NAME]"),
            ("[admin]\ntokens = ['TOKEN']", "admin.token"),
            ("[shop]\ntokens = ['TOKEN']\ntables.stock = ['update']", "unknown action \"update\""),
            ("[shop]\ntokens = ['TOKEN']\ntables.'$keys' = ['read']", "reserved"),
            ("[shop]\ntokens = ['TOKEN']\ncapabilities = ['root']", "unknown variant `root`"),
        ] {
            let message = parse_principals(&text.replace("TOKEN", TOKEN)).unwrap_err();
            assert!(message.contains(expected) && !message.contains(TOKEN), "{text}: {message}");
        }
    }
}
