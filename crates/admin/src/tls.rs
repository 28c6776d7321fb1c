//! TLS 1.3 with raw public keys (RFC 7250): each side accepts only the keys that it has pinned.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::SyncSender;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{
    AlertDescription, CertificateError, ClientConfig, ClientConnection, DigitallySignedStruct,
    DistinguishedName, Error, OtherError, PeerIncompatible, ServerConfig, ServerConnection,
    SignatureScheme,
};
use twinvol_host::directory::invitation::Invitation;
use twinvol_host::directory::keys::{PublicKey, SecretKey};

/// Covers only the frames and the greeting, in which the nodes agree on the rest. So it stays the same
/// under later protocols, or two releases could not even say how they differ.
const PROTOCOL: &str = "twinvol/17";

/// Also answered on the link's port: see the daemon's `link/key_check.rs`.
pub const KEY_CHECK: &str = "twinvol-key-check/1";

/// A reason for a failed handshake that only an operator can remove.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum Mismatch {
    #[error(
        "the key {0} is not trusted here; if `twinvol key DIR` prints it on the other node, run \
         `twinvol trust DIR KEY` on this one"
    )]
    UntrustedKey(PublicKey),
    #[error(
        "the other end has this node's own key; check the peer address, and if its directory is \
         a copy of this one, set it up afresh with `twinvol init`"
    )]
    OwnKey,
    #[error("the other node does not trust this one; run `twinvol trust DIR {0}` there")]
    Distrusted(PublicKey),
    #[error(
        "the other node does not speak {PROTOCOL}, as twinvol 0.1.0 and older do not, and this \
         one runs {}, so nothing is \
         mirrored; upgrade and restart the older node, and until then keep clients where they \
         are, because the other side lacks their writes",
        env!("CARGO_PKG_VERSION")
    )]
    Version,
}

/// The way in for a node that has a token.
#[derive(Debug)]
pub struct Door {
    pub invitation: Invitation,
    /// Gets the key that such a node has proved to hold.
    pub newcomers: SyncSender<(Invitation, PublicKey)>,
}

/// This node's key, and the keys that it accepts.
pub struct Credentials {
    pub key: SecretKey,
    pins: Arc<Pins>,
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
}

/// AES-128-GCM comes first because it costs the least for each block.
pub fn provider() -> Arc<CryptoProvider> {
    use aws_lc_rs::cipher_suite::*;
    let cipher_suites =
        vec![TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384, TLS13_CHACHA20_POLY1305_SHA256];
    Arc::new(CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() })
}

/// A process's first random bytes take some 70 ms of a core, which would otherwise delay its first handshake.
pub fn gather_entropy() {
    let _the_handshake_would_fail_too = provider().secure_random.fill(&mut [0]);
}

impl Credentials {
    pub fn new(key: &SecretKey, trusted: &[PublicKey]) -> Result<Credentials, Error> {
        Credentials::with_door(key, trusted, None)
    }

    /// The invitation's key passes the handshake too. It is not trusted, and must get no link.
    pub fn with_door(
        key: &SecretKey,
        trusted: &[PublicKey],
        door: Option<Door>,
    ) -> Result<Credentials, Error> {
        let mut credentials = Credentials::build(PROTOCOL, key, trusted, door)?;
        Arc::make_mut(&mut credentials.server).alpn_protocols.push(KEY_CHECK.into());
        Ok(credentials)
    }

    /// For something other than the link. A handshake between two protocols fails.
    pub fn speaking(
        protocol: &str,
        key: &SecretKey,
        trusted: &[PublicKey],
    ) -> Result<Credentials, Error> {
        Credentials::build(protocol, key, trusted, None)
    }

    fn build(
        protocol: &str,
        key: &SecretKey,
        trusted: &[PublicKey],
        door: Option<Door>,
    ) -> Result<Credentials, Error> {
        let provider = provider();
        let algorithms = provider.signature_verification_algorithms;
        let pins =
            Arc::new(Pins { own: key.public(), trusted: trusted.to_vec(), door, algorithms });
        let signer = aws_lc_rs::sign::any_eddsa_type(&key.to_pkcs8())?;
        let certified = Arc::new(CertifiedKey::new(vec![pins.own.to_spki().into()], signer));

        // A dial makes a spare key for the second of these. With the usual P-384 there, that is a tenth of its work.
        let kx_groups = vec![aws_lc_rs::kx_group::X25519MLKEM768, aws_lc_rs::kx_group::X25519];
        let dialling = Arc::new(CryptoProvider { kx_groups, ..(*provider).clone() });
        let mut client = ClientConfig::builder_with_provider(dialling)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(pins.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                certified.clone(),
            )));
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(pins.clone())
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(certified)));
        client.alpn_protocols = vec![protocol.into()];
        server.alpn_protocols = vec![protocol.into()];
        client.enable_sni = false;
        // A resumed session would skip the check of the key, which may have lost our trust.
        client.resumption = Resumption::disabled();
        server.send_tls13_tickets = 0;
        Ok(Credentials {
            key: key.clone(),
            pins,
            client: Arc::new(client),
            server: Arc::new(server),
        })
    }

    pub fn own_key(&self) -> PublicKey {
        self.pins.own
    }

    pub fn trusted(&self) -> &[PublicKey] {
        &self.pins.trusted
    }

    /// If the other side has come in by it, under whatever protocol.
    pub fn door_of(&self, tls: &rustls::Connection) -> Option<&Door> {
        let key = PublicKey::from_spki(tls.peer_certificates()?.first()?)?;
        self.pins.door.as_ref().filter(|it| it.invitation.key == key && !tls.is_handshaking())
    }

    pub fn dial(&self) -> io::Result<rustls::Connection> {
        let unused = ServerName::try_from("peer").expect("it is a valid name");
        ClientConnection::new(self.client.clone(), unused).map(Into::into).map_err(io::Error::other)
    }

    pub fn answer(&self) -> io::Result<rustls::Connection> {
        ServerConnection::new(self.server.clone()).map(Into::into).map_err(io::Error::other)
    }

    pub fn explain(&self, error: &io::Error) -> Option<Mismatch> {
        match error.get_ref()?.downcast_ref()? {
            Error::InvalidCertificate(CertificateError::Other(OtherError(reason))) => {
                reason.downcast_ref().copied()
            }
            Error::AlertReceived(AlertDescription::CertificateUnknown) => {
                Some(Mismatch::Distrusted(self.pins.own))
            }
            Error::NoApplicationProtocol
            | Error::AlertReceived(AlertDescription::NoApplicationProtocol) => {
                Some(Mismatch::Version)
            }
            _ => None,
        }
    }
}

/// The key that the other side has proved to hold, once the handshake is over.
pub fn peer_key(tls: &rustls::Connection) -> io::Result<Option<PublicKey>> {
    peer_key_speaking(PROTOCOL, tls)
}

/// The other side has proved to hold a trusted key, and wants only to be told so.
pub fn has_passed_key_check(tls: &rustls::Connection) -> bool {
    matches!(peer_key_speaking(KEY_CHECK, tls), Ok(Some(_)))
}

pub(crate) fn peer_key_speaking(
    protocol: &str,
    tls: &rustls::Connection,
) -> io::Result<Option<PublicKey>> {
    if tls.is_handshaking() {
        return Ok(None);
    }
    if tls.alpn_protocol() != Some(protocol.as_bytes()) {
        return Err(io::Error::other(Error::NoApplicationProtocol));
    }
    let key = tls.peer_certificates().and_then(|all| PublicKey::from_spki(all.first()?));
    key.map(Some).ok_or_else(|| io::Error::other(Error::NoCertificatesPresented))
}

#[derive(Debug)]
struct Pins {
    own: PublicKey,
    trusted: Vec<PublicKey>,
    door: Option<Door>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl Pins {
    fn check_key(&self, spki: &[u8]) -> Result<(), Error> {
        let mismatch = match PublicKey::from_spki(spki).ok_or(CertificateError::BadEncoding)? {
            key if key == self.own => Mismatch::OwnKey,
            key if self.trusted.contains(&key) => return Ok(()),
            key if self.door.as_ref().is_some_and(|it| it.invitation.key == key) => return Ok(()),
            key => Mismatch::UntrustedKey(key),
        };
        Err(CertificateError::Other(OtherError(Arc::new(mismatch))).into())
    }
}

/// The half of a verifier that is the same for clients and servers.
macro_rules! verify_raw_key_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = key.as_ref().into();
            rustls::crypto::verify_tls13_signature_with_raw_key(
                message,
                &key,
                signature,
                &self.algorithms,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for Pins {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(key).map(|()| ServerCertVerified::assertion())
    }

    verify_raw_key_signatures!();
}

impl ClientCertVerifier for Pins {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(key).map(|()| ClientCertVerified::assertion())
    }

    verify_raw_key_signatures!();
}
