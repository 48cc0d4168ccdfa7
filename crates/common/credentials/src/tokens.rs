//! The access tokens, and the grants that end when a reload removes one.

use std::io::ErrorKind;
use std::path::Path;
use std::sync::{Arc, Weak};

use stampede_protocol::handshake::AccessLevel;
use stampede_protocol::principal::Principal;
use subtle::ConstantTimeEq;

use crate::principals::parse_principals;
use crate::{CredentialsError, MIN_TOKEN_BYTES, PRINCIPALS_FILE, get_token_file_name, read_file};

#[derive(PartialEq)]
struct Token {
    principal: Principal,
    secret: String,
}

/// The access that a token gives to a connection.
pub struct TokenGrant {
    /// The owner of the token.
    pub principal: Principal,
    token: Weak<Token>,
}

impl TokenGrant {
    /// Returns whether a reload has removed the token, or changed its permissions.
    pub fn is_revoked(&self) -> bool {
        self.token.strong_count() == 0
    }
}

/// Those of each access level in ascending order, and then those of the other principals.
pub(crate) struct Tokens(Vec<Arc<Token>>);

impl Tokens {
    pub fn load(directory: &Path) -> Result<Self, CredentialsError> {
        let mut tokens = Vec::new();
        for access in AccessLevel::ALL {
            let name = get_token_file_name(access);
            let text = String::from_utf8(read_file(directory, name)?).unwrap_or_default();
            let lines: Vec<_> = text.split_whitespace().map(str::to_owned).collect();
            if lines.is_empty() || lines.iter().any(|token| token.len() < MIN_TOKEN_BYTES) {
                return Err(CredentialsError::InvalidToken(directory.join(name)));
            }
            let principal = Principal::from_level(access);
            tokens.extend(lines.into_iter().map(|secret| Arc::new(Token { principal, secret })));
        }
        let path = directory.join(PRINCIPALS_FILE);
        let text = match std::fs::read_to_string(&path) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => String::new(),
            result => result.map_err(|cause| CredentialsError::File { path, cause })?,
        };
        for (secret, principal) in
            parse_principals(&text).map_err(CredentialsError::InvalidPrincipals)?
        {
            if let Some(other) = tokens.iter().find(|token| token.secret == secret) {
                let message = format!(
                    "principal {:?} repeats a token of {:?}",
                    principal.name, other.principal.name
                );
                return Err(CredentialsError::InvalidPrincipals(message));
            }
            tokens.push(Arc::new(Token { principal, secret }));
        }
        Ok(Self(tokens))
    }

    /// Keeps the grants of `previous` valid for the tokens that both lists contain.
    pub fn inherit_grants(&mut self, previous: &Self) {
        for token in &mut self.0 {
            if let Some(existing) = previous.0.iter().find(|existing| *existing == token) {
                *token = Arc::clone(existing);
            }
        }
    }

    pub fn authenticate_token(&self, secret: &str) -> Option<TokenGrant> {
        let is_equal =
            |token: &&Arc<Token>| token.secret.as_bytes().ct_eq(secret.as_bytes()).into();
        let token = self.0.iter().find(is_equal)?;
        Some(TokenGrant { principal: token.principal, token: Arc::downgrade(token) })
    }

    pub fn get_first_token(&self, access: AccessLevel) -> &str {
        let token = self.0.iter().find(|token| token.principal == Principal::from_level(access));
        &token.expect("load requires a token for each access level").secret
    }
}
