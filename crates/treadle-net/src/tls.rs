//! Configures TLS 1.3 with raw public keys and no certificates. The answering side signs with a key that it generated
//! at start. Whether either side belongs to the cluster is established afterwards, by proofs that are bound to the
//! session (see `handshake`).

use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};
use std::{fmt, io};

use aws_lc_rs::signature::Ed25519KeyPair;
use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider, kx_group, sign};
use rustls::crypto::{CryptoProvider, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::sign::CertifiedKey;
use rustls::{
    ClientConfig, Connection, ConnectionCommon, DigitallySignedStruct, KeyLog, PeerIncompatible, ServerConfig,
    SignatureScheme,
};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::error::Result;
use crate::handshake::Binding;
use crate::link::records::{HEADER_BYTES, Secret, record_bytes};

fn provider() -> Arc<CryptoProvider> {
    let (cipher_suites, kx_groups) = (vec![cipher_suite::TLS13_AES_128_GCM_SHA256], vec![kx_group::X25519]);
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..default_provider() })
}

pub(crate) fn server_config() -> ServerConfig {
    let pair = Ed25519KeyPair::from_seed_unchecked(&crate::random::<32>()).expect("any 32 bytes are a seed");
    let document = pair.to_pkcs8v1().expect("a new key can be exported");
    let signer = sign::any_eddsa_type(&document.as_ref().into()).expect("it is an Ed25519 key");
    let public = signer.public_key().expect("an Ed25519 key has a public half").to_vec();
    let identity = AlwaysResolvesServerRawPublicKeys::new(Arc::new(CertifiedKey::new(vec![public.into()], signer)));
    let mut config = ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has a TLS 1.3 suite")
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(identity));
    config.send_tls13_tickets = 0;
    config
}

pub(crate) fn client_config() -> ClientConfig {
    let provider = provider();
    let mut config = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has a TLS 1.3 suite")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(AnySigner(provider)))
        .with_no_client_auth();
    config.resumption = Resumption::disabled();
    config.enable_sni = false;
    config
}

/// rustls requires a name for the server. The name is never sent or checked.
pub(crate) fn server_name() -> ServerName<'static> {
    ServerName::try_from("treadle").expect("it is a valid name")
}

/// Returns the session's channel binding, as RFC 9266 defines it.
pub(crate) fn binding<Side>(session: &ConnectionCommon<Side>) -> Result<Binding> {
    Ok(session.export_keying_material(Binding::default(), b"EXPORTER-Channel-Binding", None)?)
}

/// Learns the traffic secrets of one handshake, so that `link::records` can carry on from it. rustls's own export has only the
/// first keys, from which no later ones can be derived.
#[derive(Default)]
pub(crate) struct Secrets {
    client: OnceLock<Secret>,
    server: OnceLock<Secret>,
}

impl Secrets {
    pub fn new() -> Arc<Self> {
        Arc::default()
    }

    pub fn of_server(self: &Arc<Self>, config: &ServerConfig) -> Arc<ServerConfig> {
        let mut config = config.clone();
        (config.key_log, config.enable_secret_extraction) = (self.clone(), true);
        Arc::new(config)
    }

    pub fn of_client(self: &Arc<Self>, config: &ClientConfig) -> Arc<ClientConfig> {
        let mut config = config.clone();
        (config.key_log, config.enable_secret_extraction) = (self.clone(), true);
        Arc::new(config)
    }

    /// Ends rustls's part. Returns the secret and the number of the next record, for sending and for receiving.
    pub fn take_over(&self, session: Connection) -> Result<((Secret, u64), (Secret, u64))> {
        let is_client = matches!(session, Connection::Client(_));
        let (ours, theirs) = if is_client { (&self.client, &self.server) } else { (&self.server, &self.client) };
        let secret = |cell: &OnceLock<Secret>| cell.get().copied().ok_or(rustls::Error::HandshakeNotComplete);
        let counted = session.dangerous_extract_secrets()?;
        Ok(((secret(ours)?, counted.tx.0), (secret(theirs)?, counted.rx.0)))
    }
}

impl KeyLog for Secrets {
    fn log(&self, label: &str, _: &[u8], secret: &[u8]) {
        let cell = match label {
            "CLIENT_TRAFFIC_SECRET_0" => &self.client,
            "SERVER_TRAFFIC_SECRET_0" => &self.server,
            _ => return,
        };
        cell.get_or_init(|| secret.try_into().expect("the one suite's secrets have this length"));
    }
}

impl fmt::Debug for Secrets {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Secrets").finish_non_exhaustive()
    }
}

/// A socket whose reads stop at the end of each record, so that rustls holds none of the bytes that follow the handshake.
#[derive(Debug)]
pub(crate) struct WholeRecords {
    socket: TcpStream,
    header: [u8; HEADER_BYTES],
    /// How much of the present record has been read.
    read_bytes: usize,
}

impl WholeRecords {
    pub fn new(socket: TcpStream) -> Self {
        Self { socket, header: [0; HEADER_BYTES], read_bytes: 0 }
    }

    pub fn into_inner(self) -> TcpStream {
        self.socket
    }
}

impl AsyncRead for WholeRecords {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, out: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let Self { socket, header, read_bytes } = self.get_mut();
        if *read_bytes == record_bytes(header) {
            *read_bytes = 0;
        }
        let end = if *read_bytes < HEADER_BYTES { HEADER_BYTES } else { record_bytes(header) };
        let mut part = ReadBuf::new(out.initialize_unfilled_to(out.remaining().min(end - *read_bytes)));
        ready!(Pin::new(socket).poll_read(cx, &mut part))?;
        header.iter_mut().skip(*read_bytes).zip(part.filled()).for_each(|(to, from)| *to = *from);
        let count = part.filled().len();
        *read_bytes += count;
        out.advance(count);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for WholeRecords {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(cx, slices)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

/// Accepts any public key, provided that the server has the matching private key.
#[derive(Debug)]
struct AnySigner(Arc<CryptoProvider>);

impl ServerCertVerifier for AnySigner {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        key: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature_with_raw_key(
            message,
            &key[..].into(),
            signature,
            &self.0.signature_verification_algorithms,
        )
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}
