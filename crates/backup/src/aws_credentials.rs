//! Chooses the source of the credentials for S3. `object_store` renews all but those of a file.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, bail};
use configparser::ini::Ini;
use object_store::CredentialProvider;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsCredential};
use parking_lot::Mutex;
use waybill_net::WatchedFile;

/// Returns a builder with the `AWS_*` environment variables and a source of credentials.
pub fn create_builder() -> Result<AmazonS3Builder> {
    use AmazonS3ConfigKey::*;
    let builder = AmazonS3Builder::from_env();
    let has_all = |keys: &[AmazonS3ConfigKey]| {
        keys.iter()
            .all(|key| builder.get_config_value(key).is_some())
    };
    if has_all(&[AccessKeyId]) || has_all(&[WebIdentityTokenFile, RoleArn]) {
        return Ok(builder);
    }
    let profile = std::env::var("AWS_PROFILE");
    let path = std::env::var_os("AWS_SHARED_CREDENTIALS_FILE").map(PathBuf::from);
    let is_file_requested = profile.is_ok() || path.is_some();
    let get_default_path = || Some(Path::new(&std::env::var_os("HOME")?).join(".aws/credentials"));
    if let Some(path) = path.or_else(get_default_path) {
        match CredentialsFile::open(&path, profile.unwrap_or("default".to_owned())) {
            Ok(file) => return Ok(builder.with_credentials(Arc::new(file))),
            Err(error) if is_file_requested => return Err(error),
            Err(_) => {}
        }
    }
    // By itself, the library would ask a link-local address that nobody has named.
    if !(has_all(&[ContainerCredentialsRelativeUri])
        || has_all(&[ContainerCredentialsFullUri, ContainerAuthorizationTokenFile])
        || has_all(&[MetadataEndpoint]))
    {
        bail!(
            "found no credentials for S3: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or use \
             ~/.aws/credentials, a web identity or a container role; for the role of an EC2 instance, \
             set AWS_METADATA_ENDPOINT"
        );
    }
    Ok(builder)
}

/// Returns whether S3 has refused the credentials, so that no retry helps.
pub fn is_refusal(error: &object_store::Error) -> bool {
    use object_store::Error::{PermissionDenied, Unauthenticated};
    // S3 sends these with status 400, for which the library has no variant, as for a failed listing.
    let codes = [
        "ExpiredToken",
        "InvalidToken",
        "InvalidAccessKeyId",
        "SignatureDoesNotMatch",
        "AccessDenied",
    ];
    let text = error.to_string();
    matches!(error, PermissionDenied { .. } | Unauthenticated { .. })
        || codes
            .iter()
            .any(|code| text.contains(&format!("<Code>{code}</Code>")))
}

/// One profile of a shared credentials file, which is read again when it changes.
#[derive(Debug)]
struct CredentialsFile {
    profile: String,
    state: Mutex<(WatchedFile, Arc<AwsCredential>)>,
}

impl CredentialsFile {
    fn open(path: &Path, profile: String) -> Result<Self> {
        let credential = read_profile(path, &profile)?;
        let state = Mutex::new((WatchedFile::new(path), credential));
        Ok(Self { profile, state })
    }
}

#[async_trait::async_trait]
impl CredentialProvider for CredentialsFile {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let (file, credential) = &mut *self.state.lock();
        match file
            .take_change()
            .map(|path| read_profile(path, &self.profile))
        {
            Some(Ok(new_credential)) => *credential = new_credential,
            Some(Err(error)) => tracing::warn!("{error}; keeping the previous credentials"),
            None => {}
        }
        Ok(credential.clone())
    }
}

fn read_profile(path: &Path, profile: &str) -> Result<Arc<AwsCredential>> {
    let mut file = Ini::new_cs();
    // A secret may have these characters.
    file.set_inline_comment_symbols(Some(&[]));
    // The parser's errors name only the line.
    if let Err(reason) = file.load(path) {
        bail!("cannot load {}: {reason}", path.display());
    }
    let get_value = |key| file.get(profile, key).filter(|value| !value.is_empty());
    let (Some(key_id), Some(secret_key)) = (
        get_value("aws_access_key_id"),
        get_value("aws_secret_access_key"),
    ) else {
        bail!(
            "{} has no aws_access_key_id and aws_secret_access_key in [{profile}]",
            path.display()
        );
    };
    let token = get_value("aws_session_token");
    Ok(Arc::new(AwsCredential {
        key_id,
        secret_key,
        token,
    }))
}
