//! TLS for NBD: ordinary X.509, as QEMU and libnbd expect, and every client must be certified. The
//! protocol demands version 1.2, which is all that some `nbd-client`s have.
//!
//! A restart would cost the clients their mounts, so the files are read again every second, and each
//! new connection gets the latest that could be used.

use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustls::crypto::aws_lc_rs::DEFAULT_CIPHER_SUITES;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::version::{TLS12, TLS13};
use rustls::{RootCertStore, ServerConfig, SupportedCipherSuite};
use twinvol_admin::report::health::{self, Finding};
use twinvol_host::directory::settings::NbdTls;
use twinvol_host::system::apart::Apart;
use twinvol_host::{text, units};
use x509_cert::der::Decode;

const INTERVAL: Duration = Duration::from_secs(1);
/// Less than the 30 days at which ACME clients renew by themselves.
const NOTICE_SECONDS: u64 = 21 * 86_400;

#[derive(Clone)]
pub struct Certificates {
    files: Arc<NbdTls>,
    in_use: Arc<Mutex<InUse>>,
}

struct InUse {
    config: Arc<ServerConfig>,
    pem: Pem,
    /// When all of the server's chain is valid.
    term: Option<Term>,
    /// The first end in its chain, and the last among the clients' authorities.
    ends: [Option<u64>; 2],
    /// Why what the files hold now is not in use.
    rejection: Option<String>,
}

/// The text of each file.
#[derive(PartialEq)]
struct Pem {
    certificate: String,
    key: String,
    client_ca: String,
}

/// When a certificate is valid, in Unix seconds.
#[derive(Clone, Copy)]
struct Term {
    begins: u64,
    ends: u64,
}

pub fn load(files: &NbdTls) -> Result<Certificates> {
    let in_use = InUse::new(files, Pem::read(files)?)?;
    Ok(Certificates { files: Arc::new(files.clone()), in_use: Arc::new(Mutex::new(in_use)) })
}

impl Certificates {
    pub(super) fn config(&self) -> Arc<ServerConfig> {
        self.in_use().config.clone()
    }

    /// On a thread of its own, for as long as anybody else has these.
    pub(crate) fn follow_files(&self, apart: &Apart) {
        let own = self.clone();
        let _not_awaited = apart.spawn("certificates", move || {
            while Arc::strong_count(&own.in_use) > 1 {
                let rejection = own.renew().err().map(|error| format!("{error:#}"));
                let before = std::mem::replace(&mut own.in_use().rejection, rejection.clone());
                if let (None, Some(reason)) = (before, rejection) {
                    log!("WARNING: going on with the old certificates: {reason}");
                }
                std::thread::sleep(INTERVAL);
            }
        });
    }

    fn renew(&self) -> Result<()> {
        let pem = Pem::read(&self.files)?;
        if pem != self.in_use().pem {
            let new = InUse::new(&self.files, pem)?;
            *self.in_use() = new;
            log!("reloaded the certificates for NBD");
        }
        Ok(())
    }

    pub(crate) fn finding(&self) -> Option<Finding> {
        let (now, own) = (units::unix_time().as_secs(), self.files.certificate.display());
        let (term, ends, rejection) = {
            let it = self.in_use();
            (it.term, it.ends, it.rejection.clone())
        };
        let next_step = rejection.as_deref().unwrap_or("renew it, which needs no restart");
        if let Some(Term { begins, ends }) = term.filter(|it| !(it.begins..=it.ends).contains(&now))
        {
            return Some(health::CERTIFICATE_INVALID.finding(format!(
                "no client can connect, since a certificate in {own} is valid only from {} to {}; check the clock, or {next_step}",
                units::date(begins),
                units::date(ends)
            )));
        }
        // This node does not mind, but QEMU and libnbd do.
        if let Some(end) = ends[1].filter(|&end| end < now) {
            return Some(health::CERTIFICATE_INVALID.finding(format!(
                "clients that check {} cannot connect, since it was valid only until {}; check the clock, or {next_step}",
                self.files.client_ca.display(),
                units::date(end)
            )));
        }
        let paths = [&self.files.certificate, &self.files.client_ca];
        let first = ends.into_iter().zip(paths).filter_map(|(end, path)| Some((end?, path))).min();
        let message = match first.filter(|(end, _)| *end < now + NOTICE_SECONDS) {
            Some((end, path)) => {
                format!("{} is valid only until {}; {next_step}", path.display(), units::date(end))
            }
            None => format!(
                "the old certificates are still in use, and a start would fail: {}",
                rejection?
            ),
        };
        Some(health::CERTIFICATE_DUE.finding(message))
    }

    fn in_use(&self) -> MutexGuard<'_, InUse> {
        self.in_use.lock().expect("nothing panics with it")
    }
}

impl Pem {
    fn read(files: &NbdTls) -> Result<Pem> {
        let read = |path| text::read_lossy(path).with_context(|| unusable(path));
        let (certificate, key) = (read(&files.certificate)?, read(&files.key)?);
        Ok(Pem { certificate, key, client_ca: read(&files.client_ca)? })
    }
}

impl InUse {
    fn new(files: &NbdTls, pem: Pem) -> Result<InUse> {
        let chain = certificates(&pem.certificate, &files.certificate)?;
        let authorities = certificates(&pem.client_ca, &files.client_ca)?;
        let key = PrivateKeyDer::from_pem_slice(pem.key.as_bytes())
            .with_context(|| unusable(&files.key))?;
        let end = |it| Some(Term::of(it)?.ends);
        let term = chain.iter().filter_map(Term::of).reduce(Term::overlap);
        let ends = [term.map(|it| it.ends), authorities.iter().filter_map(end).max()];

        let mut provider = twinvol_admin::tls::provider();
        // Version 1.2 cannot renew a key, and one of AES-GCM lasts for 2^24 records. So ChaCha20 comes first there.
        let mut older = Vec::from_iter(DEFAULT_CIPHER_SUITES.iter().filter_map(|it| match it {
            SupportedCipherSuite::Tls12(suite) => Some((*it, suite.common.confidentiality_limit)),
            SupportedCipherSuite::Tls13(_) => None,
        }));
        older.sort_by_key(|&(_, records)| std::cmp::Reverse(records));
        Arc::make_mut(&mut provider).cipher_suites.extend(older.into_iter().map(|it| it.0));
        let mut roots = RootCertStore::empty();
        for certificate in authorities {
            roots.add(certificate).with_context(|| unusable(&files.client_ca))?;
        }
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone());
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13, &TLS12])?
            .with_client_cert_verifier(verifier.build()?)
            .with_single_cert(chain, key)
            .with_context(|| {
                let (key, certificate) = (files.key.display(), files.certificate.display());
                format!("cannot use {key} with {certificate}; check that they belong together")
            })?;
        config.ignore_client_order = true;
        Ok(InUse { config: Arc::new(config), pem, term, ends, rejection: None })
    }
}

impl Term {
    fn overlap(self, other: Term) -> Term {
        Term { begins: self.begins.max(other.begins), ends: self.ends.min(other.ends) }
    }

    /// `None` for a certificate that bends the rules of X.509, which clients may take all the same.
    fn of(certificate: &CertificateDer<'_>) -> Option<Term> {
        let parsed = x509_cert::Certificate::from_der(certificate);
        let unknown =
            |error: &_| log!("WARNING: cannot tell when a certificate for NBD ends: {error}");
        let valid = parsed.inspect_err(unknown).ok()?.tbs_certificate.validity;
        let [begins, ends] =
            [valid.not_before, valid.not_after].map(|it| it.to_unix_duration().as_secs());
        Some(Term { begins, ends })
    }
}

fn certificates(pem: &str, path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let all: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect();
    let all = all.with_context(|| unusable(path))?;
    ensure!(!all.is_empty(), unusable(path));
    Ok(all)
}

fn unusable(path: &Path) -> String {
    format!("cannot use {} for NBD's TLS; check that it is the right PEM file", path.display())
}
