//! TLS 1.3 with X25519MLKEM768 and raw Ed25519 public keys (RFC 7250), on both sides.
//!
//! A handshake proves only that the other end holds the key that it shows. [`peer_of`] names that
//! key, and the link checks it against the admitted set before any message goes either way.

use std::net::Ipv4Addr;
use std::sync::Arc;

use lanternwire_crypto::{Identity, NodeId};
use lanternwire_machine::{FRAMING, Mismatch};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{
    AlertDescription, CertificateError, ClientConfig, ClientConnection, Connection,
    DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible, ServerConfig,
    ServerConnection, SignatureScheme,
};
use zeroize::Zeroizing;

/// Ends the protocol's name on a connection that carries only pieces of long messages.
const SIDE: &str = "/side";

/// What precedes an Ed25519 key's 32 bytes in its DER forms (RFC 8410).
const PUBLIC_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const SECRET_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// How much ciphertext a link may have ready for one write.
const SEND_BUFFER: usize = 256 << 10;

pub struct Tls {
    client: Arc<ClientConfig>,
    side: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
}

impl Tls {
    pub fn new(identity: &Identity) -> Result<Self, Error> {
        let provider = Arc::new(CryptoProvider {
            kx_groups: vec![aws_lc_rs::kx_group::X25519MLKEM768],
            cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_256_GCM_SHA384],
            ..aws_lc_rs::default_provider()
        });
        let secret = secret_of(identity);
        let signer = aws_lc_rs::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(&secret[..]))?;
        let public = [PUBLIC_PREFIX, &identity.id().0].concat();
        let key = Arc::new(CertifiedKey::new(vec![public.into()], signer));
        let verifier = Arc::new(RawKey(provider.signature_verification_algorithms));

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                key.clone(),
            )));
        client.resumption = Resumption::disabled();
        // A server takes only its own, so its choice or its refusal shows which of the two is older.
        client.alpn_protocols = (1..=FRAMING).rev().map(|release| alpn(release, "")).collect();
        let mut side = client.clone();
        side.alpn_protocols = vec![alpn(FRAMING, SIDE)];

        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
        server.send_tls13_tickets = 0;
        server.alpn_protocols = vec![alpn(FRAMING, ""), alpn(FRAMING, SIDE)];
        Ok(Self { client: client.into(), side: side.into(), server: server.into() })
    }

    pub fn connection(&self, dialling: bool, side: bool) -> Result<Connection, Error> {
        let mut connection: Connection = if dialling {
            // Naming an address, not a host, keeps any name out of the hello.
            let name = ServerName::from(Ipv4Addr::UNSPECIFIED);
            ClientConnection::new(if side { &self.side } else { &self.client }.clone(), name)?
                .into()
        } else {
            ServerConnection::new(self.server.clone())?.into()
        };
        connection.set_buffer_limit(Some(SEND_BUFFER));
        Ok(connection)
    }
}

/// The identity that the other end has proved, once the handshake is over.
pub fn peer_of(connection: &Connection) -> Option<NodeId> {
    let key = connection.peer_certificates().filter(|_| !connection.is_handshaking())?.first()?;
    id_in(key).ok()
}

pub fn is_side(connection: &Connection) -> bool {
    connection.alpn_protocol().is_some_and(|name| name.ends_with(SIDE.as_bytes()))
}

/// Whether the handshake so far, or its failure, shows a server of another release.
pub fn mismatch(connection: &Connection, failure: Option<&Error>) -> Option<Mismatch> {
    if failure == Some(&Error::AlertReceived(AlertDescription::NoApplicationProtocol)) {
        return Some(Mismatch::Newer);
    }
    let chosen = connection.alpn_protocol()?;
    (1..FRAMING).any(|release| chosen == alpn(release, "")).then_some(Mismatch::Older)
}

fn alpn(release: u8, suffix: &str) -> Vec<u8> {
    format!("lanternwire/{release}{suffix}").into_bytes()
}

/// An identity's secret key, in PKCS #8.
pub fn secret_of(identity: &Identity) -> Zeroizing<Vec<u8>> {
    Zeroizing::new([SECRET_PREFIX, identity.seed()].concat())
}

/// The identity in a `SubjectPublicKeyInfo`.
pub fn id_in(key: &[u8]) -> Result<NodeId, Error> {
    let id = key.strip_prefix(PUBLIC_PREFIX).and_then(|id| id.try_into().ok());
    id.map(NodeId).filter(NodeId::is_sound).ok_or(CertificateError::BadEncoding.into())
}

/// Accepts any Ed25519 key whose holder signs the handshake.
#[derive(Debug)]
struct RawKey(WebPkiSupportedAlgorithms);

/// The methods that rustls's two verifier traits have in common.
macro_rules! signature_checks {
    () => {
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
            key: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = key.as_ref().into();
            rustls::crypto::verify_tls13_signature_with_raw_key(message, &key, signature, &self.0)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for RawKey {
    signature_checks!();

    fn verify_server_cert(
        &self,
        key: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        id_in(key).map(|_| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for RawKey {
    signature_checks!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        id_in(key).map(|_| ClientCertVerified::assertion())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What this release makes of a server of that one.
    fn meeting(server: u8) -> Option<Mismatch> {
        let mut tls = Tls::new(&Identity::from_seed([1; 32])).unwrap();
        Arc::make_mut(&mut tls.server).alpn_protocols = vec![alpn(server, "")];
        let [mut caller, mut server] = [true, false].map(|it| tls.connection(it, false).unwrap());
        let pass = |from: &mut Connection, to: &mut Connection| {
            let mut bytes = Vec::new();
            from.write_tls(&mut bytes).unwrap();
            let mut bytes = &bytes[..];
            while !bytes.is_empty() {
                to.read_tls(&mut bytes).unwrap();
                to.process_new_packets()?;
            }
            Ok(())
        };
        pass(&mut caller, &mut server).ok();
        let failure = pass(&mut server, &mut caller).err();
        mismatch(&caller, failure.as_ref())
    }

    #[test]
    fn a_caller_learns_which_end_is_the_older() {
        let found = [1, FRAMING - 1, FRAMING, FRAMING + 1].map(meeting);
        let (older, newer) = (Some(Mismatch::Older), Some(Mismatch::Newer));
        assert_eq!(found, [older, older, None, newer]);
    }

    #[test]
    fn a_key_of_small_order_is_no_peer() {
        let shown = |id: NodeId| id_in(&[PUBLIC_PREFIX, &id.0].concat()).ok();
        let sound = Identity::from_seed([1; 32]).id();
        assert_eq!(shown(sound), Some(sound));
        assert_eq!(shown(NodeId(std::array::from_fn(|at| u8::from(at == 0)))), None);
    }
}
