//! Who a connection is, and what that lets it do. `tenure_users` has the rule.

use std::net::IpAddr;
use std::rc::Rc;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use tenure_host::{next_turn, now, sleep, spawn};
use tenure_orders::news::Kind;
use tenure_resp::Request;
use tenure_users::{Denial, Reason, User, Users};
use tenure_verbs::{LoginDelay, Secrets};

use super::common::is;
use super::subscribing::{await_changes, topics_of};
use crate::client::{Connection, Role};
use crate::replies;
use crate::state::Front;

const FILE_INTERVAL: Duration = Duration::from_millis(100);
const CONNECTIONS_PER_TURN: usize = 256;

/// The users that the password flags make. The first is for a node with no passwords at all.
static ANYONE: LazyLock<Arc<User>> = LazyLock::new(|| built_in("default nopass", ""));
static ADMIN: LazyLock<Arc<User>> = LazyLock::new(|| built_in("admin", ""));
static CLIENT: LazyLock<Arc<User>> = LazyLock::new(|| {
    let wholesale = "-flushall -flushdb -slowlog -client|list -client|kill";
    built_in("default", &format!("{wholesale} -acl +acl|whoami +acl|cat +acl|genpass"))
});

fn built_in(start: &str, exceptions: &str) -> Arc<User> {
    Arc::new(User::parse(&format!("{start} on ~* &* +@all {exceptions}")).expect("the rules are valid"))
}

/// The file's, or else the flags'.
pub(super) fn user_named(front: &Front, name: &[u8]) -> Option<Arc<User>> {
    let config = &front.config;
    let of_flags = match name {
        b"default" if config.acl.has_file() && config.passwords.is_empty() => None,
        // If a gateway's cluster has passwords, its admins are not the gateway's.
        b"default" if config.has_passwords() || config.logs_in() => Some(&*CLIENT),
        b"default" => Some(&*ANYONE),
        b"admin" if !config.admin_passwords.is_empty() => Some(&*ADMIN),
        _ => None,
    };
    config.acl.users().0.get(str::from_utf8(name).ok()?).or(of_flags).cloned()
}

/// The default user, if it needs no password.
fn open_user(front: &Front) -> Option<Arc<User>> {
    let is_open = |user: &Arc<User>| user.needs_no_password() || Arc::ptr_eq(user, &CLIENT);
    user_named(front, b"default").filter(|user| front.config.passwords.is_empty() && is_open(user))
}

/// Whether `AUTH` without a user has any password to match.
pub(super) fn has_default_password(front: &Front) -> bool {
    front.config.has_passwords() || open_user(front).is_none()
}

/// Makes the connection what a new one is.
pub fn log_out(front: &Front, connection: &Connection) {
    set_user(front, connection, open_user(front));
}

fn set_user(front: &Front, connection: &Connection, user: Option<Arc<User>>) {
    let role_of = |user: &User| if user.rights.reach_all_data { Role::Whole } else { Role::Restricted };
    connection.set_role(user.as_deref().map_or(Role::Anonymous, role_of));
    match user {
        None => front.clients.anonymous.add(connection),
        Some(_) => front.clients.anonymous.remove(connection),
    }
    connection.session.borrow_mut().user = user;
}

/// An admin's password needs no name, so that a client or tool that cannot give one can be an admin too.
fn user_with(front: &Front, name: &[u8], password: &[u8]) -> Option<Arc<User>> {
    let config = &front.config;
    let accepts = |user: &Arc<User>| match name {
        _ if !user.is_on => false,
        _ if user.has_password(password) => true,
        b"default" => !has_default_password(front) || is_among(password, &config.passwords),
        _ => user.takes_any_password,
    };
    let is_admin = is_among(password, &config.admin_passwords)
        || !config.has_passwords() && !config.logs_in() && !config.acl.has_file() && name == b"admin";
    match name {
        b"default" | b"admin" if is_admin => Some(ADMIN.clone()),
        _ => user_named(front, name).filter(accepts),
    }
}

pub(super) fn log_in(
    front: &Front,
    connection: &Connection,
    name: &[u8],
    password: &[u8],
) -> Result<(), Bytes> {
    let user = user_with(front, name, password);
    if user.is_none() {
        front.counters.failed_logins.add();
        login_delay(front, connection).note_failure(now());
        front.log_denial(connection, Denial::new(Reason::Login, b"auth"), "toplevel", name);
        return Err(front.encode_error("WRONGPASS invalid username-password pair or user is disabled."));
    }
    set_user(front, connection, user);
    Ok(())
}

fn is_among(password: &[u8], passwords: &Secrets) -> bool {
    // Comparing proofs takes the same time wherever the passwords differ.
    let proof = Secrets::new([password]).prove("client password", [0, 0]);
    // The proof pads its key with zeros, so it cannot tell those at the end.
    !passwords.is_empty()
        && passwords.accepts("client password", [0, 0], &proof)
        && !password.ends_with(b"\0")
}

/// How long an `AUTH` or a `HELLO` must wait before it is answered, if it must.
pub(super) fn wait_before(front: &Front, connection: &Connection, request: &Request) -> Option<Duration> {
    let has_password = (0..request.argument_count()).any(|index| is(request, index, "auth"));
    has_password.then(|| login_delay(front, connection).wait(now())).filter(|wait| !wait.is_zero())
}

fn login_delay<'a>(front: &'a Front, connection: &Connection) -> LoginDelay<'a> {
    front.config.login_delays.of(connection.address, front.config.login_salt)
}

/// It also logs the denial.
pub(super) fn error_for(front: &Front, connection: &Connection, user: &Arc<User>, denial: Denial) -> Bytes {
    let advice = "; log in with a password from the node's --admin-password-file";
    let advice = if Arc::ptr_eq(user, &CLIENT) { advice } else { "" };
    let error = front.encode_error(format_args!("NOPERM {}{advice}", denial.tell(user.name())));
    let context = if connection.session.borrow().transaction.is_open() { "multi" } else { "toplevel" };
    front.log_denial(connection, denial, context, user.name().as_bytes());
    front.counters.denied_commands.add();
    error
}

pub(super) fn deny(front: &Front, connection: &Rc<Connection>, refusal: Bytes) {
    connection.session.borrow_mut().transaction.abort();
    replies::answer_now(front, connection, refusal);
}

/// A node does not check a gateway's orders against any rules, so its user must have none to break.
pub struct GatewayLogin(Arc<User>);

impl GatewayLogin {
    pub(super) fn of(user: Option<Arc<User>>) -> Option<GatewayLogin> {
        user.filter(|user| user.rights.suffice_for_gateway()).map(GatewayLogin)
    }

    /// S24: until its user has gone, is off, or has lost a right that a gateway needs.
    pub async fn revoked(&self, front: &Front) {
        let is_revoked = || GatewayLogin::of(renewed(&front.config.acl.users(), &self.0)).is_none();
        front.gateways.users_changed.until(is_revoked).await;
    }
}

/// For a caller that has no connection. It has given a name and a password, or no `login`.
pub async fn log_in_gateway(
    front: &Front,
    address: IpAddr,
    login: Option<[&[u8]; 2]>,
) -> Option<GatewayLogin> {
    let mut user = open_user(front);
    if let Some([name, password]) = login {
        user = user_with(front, name, password);
        if !front.config.login_delays.of(address, front.config.login_salt).check(|| user.is_some()).await {
            front.counters.failed_logins.add();
        }
    }
    GatewayLogin::of(user)
}

/// What the file now makes of a user that is logged in. `None` if it has gone or is off.
fn renewed(users: &Users, before: &Arc<User>) -> Option<Arc<User>> {
    match users.0.get(before.name()) {
        _ if Arc::ptr_eq(before, &ADMIN) => Some(before.clone()),
        None if Arc::ptr_eq(before, &CLIENT) || Arc::ptr_eq(before, &ANYONE) => Some(before.clone()),
        user => user.filter(|user| user.is_on).cloned(),
    }
}

/// Gives connections their users' new rights. One ends if its user has gone or is off, or has lost one of its channels.
pub async fn follow_users(front: Rc<Front>) {
    let mut known = front.config.acl.users();
    loop {
        sleep(FILE_INTERVAL).await;
        let users = front.config.acl.users();
        if Arc::ptr_eq(&std::mem::replace(&mut known, users.clone()), &users) {
            continue;
        }
        front.gateways.users_changed.notify();
        for connections in front.clients.all().chunks(CONNECTIONS_PER_TURN) {
            for connection in connections {
                let Some(before) = connection.session.borrow().user.clone() else { continue };
                match renewed(&users, &before) {
                    Some(user) if Arc::ptr_eq(&user, &before) => {}
                    Some(user) => {
                        set_user(&front, connection, Some(user.clone()));
                        if connection.session.borrow().subscribed_bytes > 0
                            && user.rights.text != before.rights.text
                        {
                            spawn(end_if_channel_is_lost(front.clone(), connection.clone()));
                        }
                    }
                    None => front.clients.end(connection),
                }
            }
            next_turn().await;
        }
    }
}

/// S91: it takes as many turns as it needs.
async fn end_if_channel_is_lost(front: Rc<Front>, connection: Rc<Connection>) {
    await_changes(&front, &connection).await;
    for topic in topics_of(&front, &connection) {
        if front.matching.is_over() {
            front.matching.next().await;
        }
        let is_lost = |user: &Arc<User>| !user.rights.have_channel(&topic.name, topic.kind == Kind::Pattern);
        if connection.session.borrow().user.as_ref().is_some_and(is_lost) {
            return front.clients.end(&connection);
        }
    }
}
