//! A target in an S3-compatible store. It dials only the endpoint that it is given, and follows no
//! redirection. Nothing here looks for credentials anywhere but in [`Access`].

use std::io::{ErrorKind, Read};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use base64ct::{Base64, Encoding};
use md5::{Digest, Md5};
use rusty_s3::actions::ListObjectsV2;
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};
use serde::{Deserialize, Serialize};
use ureq::http::Response;
use ureq::tls::{Certificate, RootCerts, TlsConfig};
use ureq::{Agent, SendBody};

use super::{Backend, Body, Listing, Object, Passing};

/// Of a page of a listing, or of a refusal.
const MOST_ANSWER_BYTES: u64 = 16 << 20;
const SIGNED_FOR: Duration = Duration::from_secs(3600);
/// A connection on which nothing moves for this long is given up.
const STALL: Duration = Duration::from_secs(60);
const CONNECTING: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
pub struct Access {
    pub endpoint: Option<String>,
    pub region: Option<String>,
    pub key: Option<Key>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Key {
    access_key_id: String,
    secret_access_key: String,
    session_token: Option<String>,
}

fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|it| !it.is_empty())
}

impl Key {
    /// Each part that the environment has goes before this one's.
    pub(crate) fn with_environment(self) -> Key {
        Key {
            access_key_id: variable("AWS_ACCESS_KEY_ID").unwrap_or(self.access_key_id),
            secret_access_key: variable("AWS_SECRET_ACCESS_KEY").unwrap_or(self.secret_access_key),
            session_token: variable("AWS_SESSION_TOKEN").or(self.session_token),
        }
    }
}

impl Access {
    /// The variables that other S3 clients read.
    pub fn from_environment() -> Access {
        let get = variable;
        let key = |(access_key_id, secret_access_key)| Key {
            access_key_id,
            secret_access_key,
            session_token: get("AWS_SESSION_TOKEN"),
        };
        Access {
            endpoint: ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"]
                .into_iter()
                .find_map(get),
            region: get("AWS_REGION").or_else(|| get("AWS_DEFAULT_REGION")),
            key: get("AWS_ACCESS_KEY_ID").zip(get("AWS_SECRET_ACCESS_KEY")).map(key),
        }
    }

    pub fn or(self, other: Access) -> Access {
        Access {
            endpoint: self.endpoint.or(other.endpoint),
            region: self.region.or(other.region),
            key: self.key.or(other.key),
        }
    }
}

pub(super) struct S3 {
    agent: Agent,
    bucket: Bucket,
    prefix: String,
    credentials: Credentials,
}

/// A refusal.
struct Fault {
    status: u16,
    code: String,
    message: String,
}

type Answer = Result<Response<ureq::Body>, ureq::Error>;

impl S3 {
    pub(super) fn new(bucket: &str, prefix: &str, access: &Access) -> Result<S3> {
        let Key { access_key_id: id, secret_access_key: secret, session_token } =
            access.key.clone().context(
                "no credentials were given; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, which \
                 `sudo` passes on only with -E",
            )?;
        let endpoint = access.endpoint.as_deref().context(
            "no endpoint was given; set AWS_ENDPOINT_URL to the store's address, like https://s3.example.org",
        )?;
        let bad_endpoint =
            || format!("{endpoint:?} is no endpoint; write one like https://s3.example.org");
        let url =
            format!("{}/", endpoint.trim_end_matches('/')).parse().with_context(bad_endpoint)?;
        let region = access.region.clone().unwrap_or("us-east-1".into());
        let bucket = Bucket::new(url, UrlStyle::Path, bucket.to_owned(), region);
        let bucket = bucket.with_context(bad_endpoint)?;
        let mut roots = Vec::new();
        if bucket.object_url("").scheme() == "https" {
            let found = rustls_native_certs::load_native_certs().certs;
            roots.extend(found.iter().map(|it| Certificate::from_der(it).to_owned()));
            ensure!(
                !roots.is_empty(),
                "this machine trusts no certificate; install ca-certificates"
            );
        }
        let tls = TlsConfig::builder()
            .root_certs(RootCerts::new_with_certs(&roots))
            .unversioned_rustls_crypto_provider(Arc::new(
                rustls::crypto::aws_lc_rs::default_provider(),
            ));
        let agent = Agent::config_builder()
            .tls_config(tls.build())
            .http_status_as_error(false)
            .max_redirects(0)
            .max_idle_connections(16)
            .max_idle_connections_per_host(16)
            .timeout_resolve(Some(CONNECTING))
            .timeout_connect(Some(CONNECTING))
            .timeout_per_read(Some(STALL))
            .timeout_per_write(Some(STALL));
        let credentials = match session_token {
            Some(token) => Credentials::new_with_token(id, secret, token),
            None => Credentials::new(id, secret),
        };
        Ok(S3 { agent: agent.build().into(), bucket, prefix: prefix.into(), credentials })
    }

    fn finish(&self, answer: Answer) -> Result<Result<Vec<u8>, Fault>> {
        self.finish_within(answer, MOST_ANSWER_BYTES)
    }

    fn finish_within(&self, answer: Answer, most_bytes: u64) -> Result<Result<Vec<u8>, Fault>> {
        let unheard = |error: ureq::Error| {
            let at = self.bucket.object_url("").origin().ascii_serialization();
            match error.to_string() {
                cause if cause.contains("certificate") => {
                    anyhow!("{at} is not trusted ({cause}); add its authority to this machine's")
                }
                cause => Passing(format!(
                    "{at} is unreachable ({cause}); check the network, the endpoint and the store"
                ))
                .into(),
            }
        };
        let mut response = answer.map_err(unheard)?;
        let (is_success, mut body) = (response.status().is_success(), Vec::new());
        let most_bytes = if is_success { most_bytes } else { MOST_ANSWER_BYTES };
        let read = response.body_mut().as_reader().take(most_bytes).read_to_end(&mut body);
        read.map_err(|it| unheard(it.into()))?;
        if is_success {
            return Ok(Ok(body));
        }
        let text = String::from_utf8_lossy(&body);
        let field = |name| {
            let found = text.split_once(&format!("<{name}>")).and_then(|it| it.1.split_once('<'));
            found.map_or("", |it| it.0).chars().filter(|it| !it.is_control()).take(200).collect()
        };
        let status = response.status().as_u16();
        Ok(Err(Fault { status, code: field("Code"), message: field("Message") }))
    }
}

impl From<Fault> for anyhow::Error {
    fn from(Fault { status, code, message }: Fault) -> anyhow::Error {
        let said = format!("{status} {code}: {}", message.trim_end_matches('.'));
        let said = said.trim_end_matches([' ', ':']);
        match (status, code.as_str()) {
            (
                _,
                "InvalidAccessKeyId" | "SignatureDoesNotMatch" | "ExpiredToken" | "InvalidToken",
            ) => {
                anyhow!(
                    "the store refuses these credentials ({said}); check the access key and its secret"
                )
            }
            _ if status == 507 || code.contains("Quota") || code.contains("StorageFull") => {
                anyhow!("the store is full ({said}); make room there, or raise its quota")
            }
            (_, "NoSuchBucket") => {
                anyhow!("the store has no such bucket; check its name, or make it")
            }
            (401 | 403, _) => anyhow!(
                "the store denies this ({said}); check the rights of these credentials, and this machine's clock"
            ),
            (408 | 409 | 429 | 500 | 502..=504, _)
            | (_, "RequestTimeout" | "BadDigest" | "IncompleteBody") => {
                Passing(format!("the store keeps failing ({said}); check its log and its room"))
                    .into()
            }
            _ => anyhow!("the store refuses this ({said}); check the endpoint and the region"),
        }
    }
}

impl Backend for S3 {
    fn list(&self, folder: &str) -> Result<Vec<Object>> {
        let (mut all, mut token) = (Listing::default(), None::<String>);
        loop {
            let mut action = self.bucket.list_objects_v2(Some(&self.credentials));
            action.with_prefix(format!("{}{folder}/", self.prefix));
            token.into_iter().for_each(|it| action.with_continuation_token(it));
            let page = self.finish(self.agent.get(action.sign(SIGNED_FOR).as_str()).call())??;
            let Ok(page) = ListObjectsV2::parse_response(&String::from_utf8_lossy(&page)) else {
                bail!("its answer is no S3 listing; check the endpoint");
            };
            let mut objects = page.contents.into_iter().filter_map(|it| {
                let seconds = it.last_modified.and_then(|it| it.as_second().try_into().ok());
                let key = it.key.strip_prefix(&self.prefix)?.to_owned();
                Some(Object {
                    key,
                    bytes: it.size.unwrap_or(0),
                    unix_seconds: seconds.unwrap_or(u64::MAX),
                })
            });
            objects.try_for_each(|it| all.add(it))?;
            token = page.next_continuation_token.filter(|it| !it.is_empty());
            if token.is_none() {
                return Ok(all.0);
            }
        }
    }

    fn get(&self, key: &str, most_bytes: u64) -> Result<Option<Vec<u8>>> {
        let key = format!("{}{key}", self.prefix);
        let url = self.bucket.get_object(Some(&self.credentials), &key).sign(SIGNED_FOR);
        match self.finish_within(self.agent.get(url.as_str()).call(), most_bytes)? {
            Err(fault) if fault.code == "NoSuchKey" => Ok(None),
            outcome => Ok(Some(outcome?)),
        }
    }

    fn create(&self, key: &str, mut body: Body) -> Result<bool> {
        let key = format!("{}{key}", self.prefix);
        // The store checks this, and a bucket with object locks demands it.
        let md5 = Base64::encode_string(&Md5::digest(body.bytes));
        let headers = [("content-md5", md5.as_str()), ("if-none-match", "*")];
        let mut action = self.bucket.put_object(Some(&self.credentials), &key);
        headers.into_iter().for_each(|(name, value)| action.headers_mut().insert(name, value));
        let mut request = self.agent.put(action.sign(SIGNED_FOR).as_str());
        for (name, value) in headers {
            request = request.header(name, value);
        }
        // A store that refuses a long body closes the connection, and its reason would be lost.
        if body.bytes.len() > 64 << 10 {
            request = request.header("expect", "100-continue");
        }
        let request = request.header("content-length", body.bytes.len());
        let length = body.bytes.len();
        let answer = request.send(SendBody::from_reader(&mut body));
        // That is all that is heard of a store whose disk fills in the middle of a body.
        if let Err(ureq::Error::Io(cause)) = &answer
            && matches!(cause.kind(), ErrorKind::ConnectionReset | ErrorKind::BrokenPipe)
            && body.bytes.len() < length
        {
            bail!(Passing(format!(
                "an upload was broken off ({cause}); check that the store runs and has room, and the network"
            )));
        }
        match self.finish(answer)? {
            Err(fault) if fault.status == 412 => Ok(false),
            outcome => Ok(outcome.map(|_| true)?),
        }
    }

    fn delete(&self, key: &str) -> Result<()> {
        let key = format!("{}{key}", self.prefix);
        let url = self.bucket.delete_object(Some(&self.credentials), &key).sign(SIGNED_FOR);
        match self.finish(self.agent.delete(url.as_str()).call())? {
            Err(fault) if fault.code == "NoSuchKey" => Ok(()),
            outcome => Ok(outcome.map(drop)?),
        }
    }
}
