//! Authorization, enrollment and connection handling.

use shardfold_core::digest::Digest;
use shardfold_core::error::ErrorCode;
use shardfold_core::identity::Identity;
use shardfold_core::ids::{DiskId, RoundId, SiteId};
use shardfold_core::protocol::control::{Invitation, NewSite, Request, Response};
use shardfold_pki::{generate_key_request, read_certificate};
use shardfold_transport::ExpectedPeer;

use crate::support::{Cluster, TIMEOUT};

const SITE: Identity = Identity::Site { site: SiteId(1), generation: 0 };

#[test]
fn refuses_requests_outside_the_role_and_after_revocation() {
    let mut cluster = Cluster::start(1);
    cluster.add_sites(1);
    let (site, anonymous) = (cluster.create_client(&SITE), cluster.create_anonymous_client());
    let aggregator = cluster.create_client(&Identity::Aggregator("aggregator-0".into()));
    let get_error_code = |client, request| cluster.call_as(client, &request).err().map(|error| error.code);
    let request_pem = generate_key_request().unwrap().request_pem;
    for (client, request) in [
        (&site, Request::ListSites),
        (
            &site,
            Request::Register { disk: DiskId(1), boot_id: 1, timeline: Default::default(), memory_limit_bytes: None },
        ),
        (&site, Request::IssueCertificate { identity: Identity::FIRST_OPERATOR, request_pem: request_pem.clone() }),
        (&aggregator, Request::RevokeSite { site: SiteId(1) }),
        (&anonymous, Request::GetDirectory),
        (&anonymous, Request::RenewCertificate { request_pem }),
    ] {
        assert_eq!(get_error_code(client, request.clone()), Some(ErrorCode::Unauthorized), "{request:?}");
    }

    assert_eq!(get_error_code(&site, Request::GetDirectory), None);
    cluster.call_as_operator(&Request::RevokeSite { site: SiteId(1) });
    assert_eq!(get_error_code(&site, Request::GetDirectory), Some(ErrorCode::Unauthorized));
}

#[test]
fn enrolls_one_key_and_renews_its_certificate() {
    let cluster = Cluster::start(3);
    let invitation = Invitation { secret_hash: Digest(blake3::hash(b"secret").into()), valid_for_ms: 600_000 };
    let new_site = NewSite { site: SiteId(1), name: None, max_weight: None, invitation: Some(invitation) };
    cluster.call_as_operator(&Request::AddSites(vec![new_site]));
    let generate_request = || generate_key_request().unwrap().request_pem;
    let enroll_site = |secret: &str, request_pem| {
        let request = Request::Enroll { site: SiteId(1), secret: secret.into(), request_pem };
        cluster.call_as(&cluster.create_anonymous_client(), &request)
    };
    let get_identity = |response| match response {
        Ok(Response::Certificate { certificate_pem, .. }) => read_certificate(&certificate_pem).unwrap().identity,
        other => panic!("expected a certificate, got {other:?}"),
    };

    assert_eq!(enroll_site("secret", "malformed".into()).unwrap_err().code, ErrorCode::InvalidArgument);
    assert!(enroll_site("wrong", generate_request()).is_err());
    assert_eq!(get_identity(enroll_site("secret", generate_request())), SITE);
    assert!(enroll_site("secret", generate_request()).is_err());
    let renewal = Request::RenewCertificate { request_pem: generate_request() };
    assert_eq!(get_identity(cluster.call_as(&cluster.create_client(&SITE), &renewal)), SITE);
}

#[test]
fn serves_others_despite_silent_and_malformed_peers() {
    let mut cluster = Cluster::start(1);
    cluster.add_sites(1);
    let address = cluster.list_addresses().remove(0);
    let _silent: Vec<_> = (0..50).map(|_| std::net::TcpStream::connect(&address).unwrap()).collect();
    let tls = cluster.create_tls(&SITE);
    cluster.runtime.block_on(async {
        // An oversized frame, and a frame that is not a request.
        for bytes in [&[0, 0, 0, 1][..], &[1, 0, 0, 0, 127]] {
            let (mut reader, mut writer) = tls.connect(&address, ExpectedPeer::AnyCoordinator).await.unwrap().split();
            writer.write_payload(bytes).await.unwrap();
            let reply = tokio::time::timeout(TIMEOUT / 2, reader.read_message::<Response>(1 << 20)).await;
            assert!(matches!(reply, Ok(Err(_))), "expected a closed connection, got {reply:?}");
        }
    });
    let poll = Request::WaitNextRound { after: RoundId(0) };
    assert_eq!(cluster.call_as(&cluster.create_client(&SITE), &poll), Ok(Response::Pending));
    cluster.assert_nothing_lost();
}
