//! TLS for NBD: ordinary X.509, as QEMU and libnbd expect, and every client must be certified.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{RootCertStore, ServerConfig};
use twinvol_admin::tls::provider;
use twinvol_host::directory::settings::NbdTls;

pub fn load(files: &NbdTls) -> Result<Arc<ServerConfig>> {
    let mut authorities = RootCertStore::empty();
    for certificate in certificates(&files.client_ca)? {
        authorities.add(certificate).with_context(|| unusable(&files.client_ca))?;
    }
    let verifier = WebPkiClientVerifier::builder_with_provider(authorities.into(), provider());
    let key = PrivateKeyDer::from_pem_file(&files.key).with_context(|| unusable(&files.key))?;
    let config = ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier.build()?)
        .with_single_cert(certificates(&files.certificate)?, key)
        .with_context(|| {
            let (key, certificate) = (files.key.display(), files.certificate.display());
            format!("cannot use {key} with {certificate}; check that they belong together")
        })?;
    Ok(Arc::new(config))
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let all: Vec<_> = CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .with_context(|| unusable(path))?;
    ensure!(!all.is_empty(), unusable(path));
    Ok(all)
}

fn unusable(path: &Path) -> String {
    format!("cannot use {} for NBD's TLS; check that it is the right PEM file", path.display())
}
