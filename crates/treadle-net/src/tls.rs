//! Configures TLS 1.3 with raw public keys and no certificates. The answering side signs with a key that it generated
//! at start. Whether either side belongs to the cluster is established afterwards, by proofs that are bound to the
//! session (see `handshake`).

use std::sync::Arc;

use aws_lc_rs::signature::Ed25519KeyPair;
use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider, kx_group, sign};
use rustls::crypto::{CryptoProvider, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, ConnectionCommon, DigitallySignedStruct, PeerIncompatible, ServerConfig, SignatureScheme};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::error::Result;
use crate::handshake::Binding;

fn provider() -> Arc<CryptoProvider> {
    let (cipher_suites, kx_groups) = (vec![cipher_suite::TLS13_AES_128_GCM_SHA256], vec![kx_group::X25519]);
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..default_provider() })
}

pub(crate) fn acceptor() -> TlsAcceptor {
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
    Arc::new(config).into()
}

pub(crate) fn connector() -> TlsConnector {
    let provider = provider();
    let mut config = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has a TLS 1.3 suite")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(AnySigner(provider)))
        .with_no_client_auth();
    config.resumption = Resumption::disabled();
    config.enable_sni = false;
    Arc::new(config).into()
}

/// rustls requires a name for the server. The name is never sent or checked.
pub(crate) fn server_name() -> ServerName<'static> {
    ServerName::try_from("treadle").expect("it is a valid name")
}

/// Returns the session's channel binding, as RFC 9266 defines it.
pub(crate) fn binding<Side>(session: &ConnectionCommon<Side>) -> Result<Binding> {
    Ok(session.export_keying_material(Binding::default(), b"EXPORTER-Channel-Binding", None)?)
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
