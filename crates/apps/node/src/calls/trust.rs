//! How a caller knows a gateway: by the Web PKI, or by the key in its site.

use std::io;
use std::path::Path;
use std::sync::Arc;

use lanternwire_machine::Site;
use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{
    CipherSuite, ClientConfig, ClientConnection, DigitallySignedStruct, Error, PeerIncompatible,
    RootCertStore, SignatureScheme,
};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::counted::Counted;
use crate::links::id_in;

/// The protocols that both ends speak, the preferred first.
pub const ALPN: [&[u8]; 2] = [b"h2", b"http/1.1"];

/// Hybrid key exchange first, and then what browsers and proxies have.
pub fn provider() -> Arc<CryptoProvider> {
    use aws_lc_rs::kx_group::{SECP256R1, SECP384R1, X25519, X25519MLKEM768};
    let kx_groups = vec![X25519MLKEM768, X25519, SECP256R1, SECP384R1];
    let mut provider = CryptoProvider { kx_groups, ..aws_lc_rs::default_provider() };
    // Most connections are little more than their handshakes. This is the one suite with a 256-bit key
    // whose hash processors have built in.
    provider
        .cipher_suites
        .sort_by_key(|one| one.suite() != CipherSuite::TLS13_CHACHA20_POLY1305_SHA256);
    provider.into()
}

/// Mozilla's roots, and those in the file `more`.
pub fn roots(more: Option<&Path>) -> io::Result<RootCertStore> {
    let mut roots = RootCertStore { roots: webpki_roots::TLS_SERVER_ROOTS.into() };
    if let Some(path) = more {
        let read = CertificateDer::pem_file_iter(path).and_then(Result::<Vec<_>, _>::from_iter);
        let unread = |why| format!("can't read the root certificates in {}: {why}", path.display());
        roots.add_parsable_certificates(read.map_err(unread).map_err(io::Error::other)?);
    }
    Ok(roots)
}

/// What to make a handshake with `site` by. Its key, if it has one, is left to [`shake`].
pub fn config(has_key: bool, more_roots: Option<&Path>) -> io::Result<Arc<ClientConfig>> {
    let provider = provider();
    let verifier = Arc::new(AnyKey(provider.signature_verification_algorithms));
    let builder = ClientConfig::builder_with_provider(provider);
    let builder = builder.with_protocol_versions(&[&rustls::version::TLS13]);
    let builder = builder.map_err(io::Error::other)?;
    let mut config = match has_key {
        true => builder.dangerous().with_custom_certificate_verifier(verifier),
        false => builder.with_root_certificates(roots(more_roots)?),
    }
    .with_no_client_auth();
    // A ticket would tie one connection to the next.
    config.resumption = Resumption::disabled();
    config.alpn_protocols = ALPN.map(Vec::from).into();
    Ok(config.into())
}

pub async fn shake(
    config: Arc<ClientConfig>,
    site: &Site,
    is_pinned: bool,
    stream: Counted,
) -> io::Result<TlsStream<Counted>> {
    let stream = TlsConnector::from(config).connect(name_of(site)?, stream).await?;
    check_key(stream.get_ref().1, site, is_pinned).map(|()| stream)
}

pub fn name_of(site: &Site) -> io::Result<ServerName<'static>> {
    ServerName::try_from(site.address.host.clone()).map_err(io::Error::other)
}

pub fn check_key(tls: &ClientConnection, site: &Site, is_pinned: bool) -> io::Result<()> {
    let shown = || {
        let certificate = tls.peer_certificates()?.first()?;
        id_in(&ParsedCertificate::try_from(certificate).ok()?.subject_public_key_info()).ok()
    };
    if site.key.is_some_and(|key| is_pinned && shown() != Some(key)) {
        let why = "the server there has another key than its URL gives";
        return Err(io::Error::new(io::ErrorKind::InvalidData, why));
    }
    Ok(())
}

/// Accepts any certificate whose Ed25519 key signs the handshake.
#[derive(Debug)]
struct AnyKey(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for AnyKey {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        rustls::crypto::verify_tls13_signature(message, certificate, signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }
}
