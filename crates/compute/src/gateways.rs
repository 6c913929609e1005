//! Admitting gateways.

use std::pin::pin;
use std::rc::Rc;

use futures_util::future::select;
use tenure_control::Control;
use tenure_front::GatewayLogin;
use tenure_host::Stream;
use tenure_orders::Failure;
use tenure_orders::handshake::{self, Callee};
use tenure_orders::login::{Hello, Purpose};
use tenure_owner::{Owner, Trust};
use tenure_pool::Pool;

use crate::followers::{Followers, check_fitness};
use crate::node::OwnFront;

/// A gateway has one channel to a node, and may follow it too.
const MOST_CONNECTIONS: usize = 16_384;

pub struct Gateways {
    owner: Rc<Owner<OwnFront>>,
    control: Control,
    pool: Pool,
    followers: Followers,
}

impl Gateways {
    pub fn new(owner: Rc<Owner<OwnFront>>, control: Control, pool: Pool) -> Rc<Gateways> {
        Rc::new(Gateways { owner, control, pool, followers: Followers::default() })
    }

    /// For a client that has said that it is a gateway. Returns when it has gone.
    pub async fn serve(
        self: Rc<Self>,
        stream: Rc<Stream>,
        hello: Hello,
        me: Callee,
        login: Option<GatewayLogin>,
    ) {
        let front = self.owner.neighbour.get();
        front.gateways.during(stream.ends(), self.admit(&stream, hello, me, login)).await;
    }

    async fn admit(&self, stream: &Stream, hello: Hello, me: Callee, login: Option<GatewayLogin>) {
        let (front, purpose) = (self.owner.neighbour.get(), hello.purpose);
        let admission = async {
            if login.is_none() {
                return Err(Failure::Refused(
                    "NOAUTH a gateway must log in, as a user that has all keys, channels and commands".into(),
                ));
            } else if front.gateways.count() > MOST_CONNECTIONS {
                return Err(Failure::Refused("ERR max number of gateways reached".into()));
            } else if purpose == Purpose::Bulletins {
                check_fitness(&front, &self.control)?;
            }
            hello.accept(stream, me).await
        };
        let revoked = async {
            login.as_ref().expect("it was admitted").revoked(&front).await;
            Failure::Refused("its user has lost its rights".into())
        };
        match (admission.await, purpose) {
            (Err(failure), _) => handshake::refuse(stream, failure).await,
            (Ok(version), Purpose::Orders) => {
                self.owner.serve(stream, Trust::Gateway, version, revoked).await
            }
            (Ok(_), Purpose::Bulletins) => {
                let clock = self.owner.store.clock();
                let ended = async {
                    let Err(failure) =
                        self.followers.serve(&front, &self.control, &self.pool, clock, stream).await;
                    failure
                };
                let failure = select(pin!(revoked), pin!(ended)).await.factor_first().0;
                tracing::debug!("a gateway no longer follows this node: {failure}");
            }
        }
    }
}
