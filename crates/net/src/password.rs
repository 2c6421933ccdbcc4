//! Passwords, which come from files or the environment and never from the command line.

use std::fmt;
use std::path::Path;
use std::sync::Arc;

use crate::LoadError;

/// The maximum length of a password that [`Password::load_all`] accepts.
pub const MAX_PASSWORD_BYTES: usize = 1024;

/// A secret. It has no `Display`, and its `Debug` output is constant.
#[derive(Clone)]
pub struct Password(Arc<[u8]>);

impl Password {
    /// Copies `secret`.
    pub fn new(secret: impl AsRef<[u8]>) -> Self {
        Self(secret.as_ref().into())
    }

    /// Returns one password per line of `file`, or else of the environment variable `variable`, or
    /// none if neither is given. A source without any password is an error, so that a missing
    /// secret never turns authentication off.
    pub fn load_all(file: Option<&Path>, variable: &str) -> Result<Vec<Self>, LoadError> {
        Self::reload_all(file, variable, &[])
    }

    /// As [`Self::load_all`], but an empty source yields `piped_passwords`, if there are any: those
    /// that an earlier call has drained from the pipe `file`.
    pub fn reload_all(
        file: Option<&Path>,
        variable: &str,
        piped_passwords: &[Self],
    ) -> Result<Vec<Self>, LoadError> {
        let (origin, text) = match (file, std::env::var_os(variable)) {
            (Some(path), _) => {
                let text = std::fs::read(path).map_err(|error| LoadError::new(path, error))?;
                (path, text)
            }
            (None, Some(value)) => (Path::new(variable), value.into_encoded_bytes()),
            (None, None) => return Ok(Vec::new()),
        };
        if text.is_empty() && !piped_passwords.is_empty() {
            return Ok(piped_passwords.to_vec());
        }
        parse_lines(&text).map_err(|reason| LoadError::new(origin, reason))
    }

    /// Returns the secret itself.
    pub fn expose_secret(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Debug for Password {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Password(..)")
    }
}

fn parse_lines(text: &[u8]) -> Result<Vec<Password>, String> {
    let lines = text.split(|&byte| byte == b'\n').map(<[u8]>::trim_ascii);
    let passwords: Vec<_> = lines.filter(|line| !line.is_empty()).collect();
    match passwords.iter().map(|password| password.len()).max() {
        None => Err("it holds no password".to_owned()),
        Some(..=MAX_PASSWORD_BYTES) => Ok(passwords.into_iter().map(Password::new).collect()),
        Some(_) => Err(format!("a password exceeds {MAX_PASSWORD_BYTES} bytes")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_one_password_per_line() {
        let passwords = parse_lines(b"new one\r\n\n old\n").unwrap();
        let secrets: Vec<_> = passwords.iter().map(Password::expose_secret).collect();
        assert_eq!(secrets, [&b"new one"[..], b"old"]);
        assert_eq!(format!("{passwords:?}"), "[Password(..), Password(..)]");
        assert!(parse_lines(b" \n").is_err());
        assert!(parse_lines(&[b'x'; MAX_PASSWORD_BYTES + 1]).is_err());
    }
}
