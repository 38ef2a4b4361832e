//! The certificates that the public port shows, and its handshakes.

use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use futures_util::StreamExt;
use lanternwire_crypto::Identity;
use lanternwire_machine::lock;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{Acceptor, ClientHello, NoServerSessionStorage, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, ServerConfig, SignatureScheme};
use rustls_acme::caches::DirCache;
use rustls_acme::{AcmeConfig, ResolvesServerCertAcme};
use tokio::io::AsyncWriteExt;
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;

use crate::calls::trust::{ALPN, provider, roots};
use crate::counted::Counted;
use crate::files::FileError;
use crate::links::secret_of;
use crate::{Certificate, Error, Options};

/// How often certificate files are read.
const REREADING: Duration = Duration::from_secs(2);

pub struct Certificates {
    shown: Arc<Shown>,
    config: Arc<ServerConfig>,
    /// For an ACME server's check.
    challenge: Option<Arc<ServerConfig>>,
}

#[derive(Debug)]
struct Shown {
    own: Arc<CertifiedKey>,
    acme: Option<Arc<ResolvesServerCertAcme>>,
    /// The one for the Web PKI: from the files, or the last that ACME's resolver gave.
    public: Mutex<Option<Arc<CertifiedKey>>>,
}

impl Certificates {
    /// `None` for plain HTTP. It spawns the task that keeps the certificate fresh.
    pub fn start(options: &Options) -> Result<Option<Arc<Self>>, Error> {
        // A server that has no identity can still be called by whoever checks no key.
        let identity = options.identity.clone().unwrap_or(Identity::from_seed(rand::random()));
        let own = self_signed(&identity).map_err(Error::Open)?.into();
        let (mut shown, mut challenge) = (Shown { own, acme: None, public: None.into() }, None);
        match &options.https.certificate {
            Certificate::None => return Ok(None),
            Certificate::Own => {}
            Certificate::Files { chain, key } => {
                let read = read_files(chain, key).map_err(|why| Error::Open(why.into()))?;
                shown.public = Some(read.into()).into();
            }
            Certificate::Acme { directory, domains, contact, folder } => {
                std::fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
                let client = ClientConfig::builder_with_provider(provider());
                let client =
                    client.with_safe_default_protocol_versions().map_err(io::Error::other)?;
                let client = client.with_root_certificates(roots(options.more_roots.as_deref())?);
                let mut state = AcmeConfig::new_with_client_config(
                    domains,
                    client.with_no_client_auth().into(),
                )
                .directory(directory)
                .contact(contact.iter().map(|address| format!("mailto:{address}")))
                .cache(DirCache::new(folder.clone()))
                .state();
                shown.acme = Some(state.resolver());
                challenge = Some(state.challenge_rustls_config());
                tokio::spawn(async move {
                    while let Some(event) = state.next().await {
                        match event {
                            Ok(event) => tracing::info!("ACME: {event:?}"),
                            Err(why) => tracing::warn!("can't get a certificate by ACME: {why}"),
                        }
                    }
                });
            }
        }
        let shown = Arc::new(shown);
        if let Certificate::Files { chain, key } = &options.https.certificate {
            tokio::spawn(shown.clone().follow(chain.clone(), key.clone()));
        }
        let builder = ServerConfig::builder_with_provider(provider());
        let builder = builder.with_protocol_versions(&[&rustls::version::TLS13]);
        let mut config = builder
            .map_err(io::Error::other)?
            .with_no_client_auth()
            .with_cert_resolver(shown.clone());
        (config.send_tls13_tickets, config.session_storage) =
            (0, Arc::new(NoServerSessionStorage {}));
        config.alpn_protocols = ALPN.map(Vec::from).into();
        Ok(Some(Self { shown, config: config.into(), challenge }.into()))
    }

    /// The costly part waits for `turn`. `None` if that says no, if the caller has gone by then, or if it
    /// was an ACME server, which wants only the handshake.
    pub async fn shake(
        &self,
        stream: Counted,
        send_buffer: usize,
        turn: impl Future<Output = bool>,
    ) -> io::Result<Option<Box<TlsStream<Counted>>>> {
        let begun = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
        if !turn.await || begun.io.has_ended() {
            return Ok(None);
        }
        if let Some(challenge) = &self.challenge
            && rustls_acme::is_tls_alpn_challenge(&begun.client_hello())
        {
            return begun.into_stream(challenge.clone()).await?.shutdown().await.map(|()| None);
        }
        let mut stream = begun.into_stream(self.config.clone()).await?;
        stream.get_mut().1.set_buffer_limit(Some(send_buffer));
        Ok(Some(stream.into()))
    }

    /// Until the certificate for the Web PKI expires.
    pub fn time_left(&self) -> Option<Duration> {
        let public = lock(&self.shown.public).clone()?;
        time_left(public.cert.first()?)
    }
}

impl Shown {
    /// Files that don't fit each other, as in the middle of a renewal, change nothing.
    async fn follow(self: Arc<Self>, chain: PathBuf, key: PathBuf) {
        loop {
            tokio::time::sleep(REREADING).await;
            match read_files(&chain, &key) {
                Ok(read) => *lock(&self.public) = Some(read.into()),
                Err(why) => tracing::warn!("still showing the last certificate: {why}"),
            }
        }
    }
}

impl ResolvesServerCert for Shown {
    fn resolve(&self, hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        if hello.signature_schemes() == [SignatureScheme::ED25519] {
            return Some(self.own.clone());
        }
        let mut public = lock(&self.public);
        if let Some(acme) = &self.acme {
            *public = acme.resolve(hello);
        }
        Some(public.as_ref().unwrap_or(&self.own).clone())
    }
}

fn self_signed(
    identity: &Identity,
) -> Result<CertifiedKey, Box<dyn std::error::Error + Send + Sync>> {
    let secret = secret_of(identity);
    let mut params = rcgen::CertificateParams::default();
    params.distinguished_name = rcgen::DistinguishedName::new();
    params.distinguished_name.push(rcgen::DnType::CommonName, "gateway");
    let certificate = params.self_signed(&rcgen::KeyPair::try_from(&secret[..])?)?;
    let key = PrivateKeyDer::Pkcs8(secret.to_vec().into());
    Ok(CertifiedKey::from_der(vec![certificate.into()], key, &provider())?)
}

/// Reads a certificate's files as a server would, and gives the time until it expires.
pub fn check_certificate(chain: &Path, key: &Path) -> Result<Duration, FileError> {
    read_files(chain, key).and(read_chain(chain)).map(|(_, left)| left)
}

fn read_files(chain: &Path, key: &Path) -> Result<CertifiedKey, FileError> {
    let (certificates, _) = read_chain(chain)?;
    let secret = PrivateKeyDer::from_pem_slice(&zeroize::Zeroizing::new(crate::files::read(key)?));
    let secret =
        secret.map_err(|_| FileError::new(key, "it holds no unencrypted PEM private key"))?;
    CertifiedKey::from_der(certificates, secret, &provider()).map_err(|why| {
        FileError::new(
            key,
            format!("it is not the key of {}'s first certificate ({why})", chain.display()),
        )
    })
}

/// The certificates in a PEM file, and the time until the first expires.
fn read_chain(path: &Path) -> Result<(Vec<CertificateDer<'static>>, Duration), FileError> {
    let chain =
        Result::<Vec<_>, _>::from_iter(CertificateDer::pem_slice_iter(&crate::files::read(path)?));
    let chain = chain.unwrap_or_default();
    let left = chain.first().and_then(time_left);
    Ok((chain, left.ok_or(FileError::new(path, "it holds no PEM certificate"))?))
}

fn time_left(certificate: &CertificateDer) -> Option<Duration> {
    let (_, parsed) = x509_parser::parse_x509_certificate(certificate).ok()?;
    let end = Duration::from_secs(parsed.validity().not_after.timestamp().try_into().ok()?);
    Some(end.saturating_sub(SystemTime::UNIX_EPOCH.elapsed().ok()?))
}
