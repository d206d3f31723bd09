//! A wallet's secret, the one deployment that it is for, and the way there.

use quietmeter_credit::{State, TicketId, WalletSecret};
use quietmeter_protocol::{
    Commitment, Deployment, DeploymentId, Epoch, RefundTicket, Schedule, Statement,
};
use quietmeter_scheme::{Checker, PublicKeys};
use quietmeter_wallet_core::deposits::{Code, Mark, form_of};
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::options::Options;
use quietmeter_wallet_core::stored;
use quietmeter_wallet_core::stored::envelope::{Contents, Owner};
use quietmeter_wallet_core::words::Words;
use quietmeter_wallet_import::salts;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

use crate::disk::files::{Files, Name};
use crate::disk::holding::Holding;
use crate::net::route::Route;

/// All of the file `wallet` but the secret.
#[derive(PartialEq, Serialize, Deserialize)]
struct Public {
    deployment: Deployment,
    route: Route,
    created: Mark,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_a_holders: bool,
}

#[derive(Serialize, Deserialize)]
struct Stored {
    #[serde(with = "hex")]
    secret: [u8; 32],
    #[serde(default, skip_serializing_if = "Option::is_none")]
    holding: Option<Holding>,
    #[serde(flatten)]
    public: Public,
}

impl Drop for Stored {
    fn drop(&mut self) {
        zeroize::Zeroize::zeroize(&mut self.secret);
    }
}

pub(crate) struct Identity {
    pub secret: WalletSecret,
    /// Of a wallet that spends an allowance. Its secret then has no money.
    pub holding: Option<Holding>,
    pub deployment: Deployment,
    pub id: DeploymentId,
    pub refund_key: Checker,
    pub route: Route,
    /// Where the ledger stood when the wallet was made. None of its deposits can be older.
    pub created: Mark,
}

impl Identity {
    /// With the route that is in force, so that saving it cannot bring back that of an old file.
    pub fn load(files: &Files) -> Result<Self> {
        Self::parse(files, &files.load(Name::Wallet)?)
    }

    /// The same for what a `wallet` file holds.
    pub fn parse(files: &Files, contents: &Contents) -> Result<Self> {
        let written = Self::as_written(files, contents)?;
        let (files, name) = (files.of(written.owner()), Name::Public);
        let last = files.load(name).and_then(|contents| files.parse::<Public>(name, &contents));
        Ok(written.after(last.as_ref().ok()))
    }

    /// With the route that is in force, if `last` is what `wallet.public` holds.
    fn after(self, last: Option<&Public>) -> Self {
        let Some(Public { route: last, .. }) = last else { return self };
        let chosen_at = last.chosen_at.max(self.route.chosen_at);
        let route = if last.outlasts(&self.route) { last.clone() } else { self.route };
        Self { route: Route { chosen_at, ..route }, ..self }
    }

    fn as_written(files: &Files, contents: &Contents) -> Result<Self> {
        let stored: Stored = files.parse(Name::Wallet, contents)?;
        let secret = WalletSecret::from_bytes(&stored.secret)
            .ok_or_else(|| files.damaged(Name::Wallet, "its secret is out of range"))?;
        Ok(Self { holding: stored.holding.clone(), ..Self::join(files, secret, &stored.public)? })
    }

    fn join(files: &Files, secret: WalletSecret, public: &Public) -> Result<Self> {
        let damaged = |cause: String| files.damaged(Name::Wallet, cause);
        let deployment = public.deployment.clone();
        deployment.check().map_err(|cause| damaged(cause.to_string()))?;
        Ok(Self {
            secret,
            holding: None,
            id: deployment.id(),
            refund_key: PublicKeys::first(&deployment)
                .checker()
                .map_err(|cause| damaged(cause.to_string()))?,
            deployment,
            route: public.route.clone(),
            created: public.created.clone(),
        })
    }

    /// Finds the secret in what is left of a `wallet` file, by the owner that `wallet.public` names.
    /// One of its digits may be wrong.
    pub fn salvage(files: &Files, remains: &[u8]) -> Option<Self> {
        let contents = files.load(Name::Public).ok()?;
        let (public, owner) = (files.parse(Name::Public, &contents).ok()?, contents.owner?);
        let fits = |digits: &[u8]| {
            let secret = WalletSecret::from_bytes(&hex::FromHex::from_hex(digits).ok()?)?;
            (Owner::of(&secret) == owner).then_some(secret)
        };
        let wrong = |digits: &[u8]| digits.iter().filter(|it| !it.is_ascii_hexdigit()).count();
        // Mail breaks long lines, and UTF-16 puts a zero beside each digit.
        let mut joined = Zeroizing::new(remains.to_vec());
        joined.retain(u8::is_ascii_graphic);
        let places = remains.windows(64).chain(joined.windows(64));
        let mut places = places.filter(|digits| wrong(digits) <= 1);
        let secret = places.find_map(|digits| {
            (0..64).find_map(|at| {
                let mut guess = Zeroizing::new(digits.to_vec());
                b"0123456789abcdef".iter().find_map(|digit| {
                    guess[at] = *digit;
                    fits(&guess)
                })
            })
        })?;
        Self::join(files, secret, &public).ok().filter(|_| !public.is_a_holders)
    }

    /// The highest floor on the deployment's menu that a ticket born in `born` can use (P2).
    /// None is below its generation's first epoch (K3), which makes that the floor of a gate.
    pub fn floor(&self, schedule: &Schedule, born: Epoch, epoch: Epoch) -> Epoch {
        let floors: Vec<_> = self.deployment.floors(epoch).collect();
        let floor =
            floors.iter().find(|floor| **floor <= born).unwrap_or(&floors[floors.len() - 1]);
        schedule.first_epoch(schedule.of(born)).expect("it has begun").max(*floor)
    }

    pub fn commitment(&self, code @ (opened, number): Code) -> Commitment {
        self.secret.commitment_in(form_of(code), self.secret.deposit_ticket(opened, number))
    }

    pub fn words(&self) -> Result<Words> {
        self.check_is_the_owner().map(|()| Words::of(&self.secret))
    }

    pub fn check_is_the_owner(&self) -> Result<()> {
        self.holding.as_ref().map_or(Ok(()), |_| Err(Error::NotTheOwner))
    }

    /// A state that knows of no money yet.
    pub fn first_state(&self) -> stored::State {
        self.holding
            .as_ref()
            .map_or_else(|| stored::State::new(&self.created), Holding::first_state)
    }

    pub fn owner(&self) -> Owner {
        Owner::of(&self.secret)
    }

    fn public(&self) -> Public {
        let (deployment, route) = (self.deployment.clone(), self.route.clone());
        Public {
            deployment,
            route,
            created: self.created.clone(),
            is_a_holders: self.holding.is_some(),
        }
    }

    /// Call while the state is locked.
    pub fn save(&self, files: &Files) -> Result<()> {
        let files = files.of(self.owner());
        let stored = Stored {
            secret: *self.secret.to_bytes(),
            holding: self.holding.clone(),
            public: self.public(),
        };
        let json = Zeroizing::new(serde_json::to_vec(&stored).expect("it has no maps"));
        files.write(Name::Wallet, |_| json)?;
        self.save_public(&files)
    }

    /// `None` if the file is missing, damaged or another wallet's, which is then kept.
    fn last_public(files: &Files) -> Result<Option<Public>> {
        match files.load(Name::Public).and_then(|contents| files.parse(Name::Public, &contents)) {
            Err(Error::Foreign(_)) => files.keep(Name::Public).map(|_| None),
            found => Ok(found.ok()),
        }
    }

    fn save_public(&self, files: &Files) -> Result<()> {
        let json = serde_json::to_vec(&self.public()).expect("it has no maps");
        files.write(Name::Public, |_| json).map(drop)
    }

    /// Makes `wallet` and `wallet.public` agree. Call while the state is locked.
    pub fn check_public(files: &Files, options: &Options) -> Result<()> {
        let written = Self::as_written(files, &files.load(Name::Wallet)?)?;
        let last = Self::last_public(files)?;
        if last.as_ref() == Some(&written.public()) {
            return Ok(());
        }
        if last.as_ref().is_some_and(|last| last.route.outlasts(&written.route)) {
            options.say(
                "the file `wallet` is from before the present relays or SOCKS5 proxy. They stay, \
                 until `quietmeter wallet gateways` changes them",
            );
        }
        let route = written.route.clone();
        match written.after(last.as_ref()) {
            identity if identity.route == route => identity.save_public(files),
            identity => identity.save(files),
        }
    }

    /// The proving key, if it is the one that the deployment names. It was checked when fetched (P3).
    pub fn proving_key(&self, files: &Files) -> Result<Zeroizing<Vec<u8>>> {
        let name = files.of_key(0, Statement::Spend);
        let Contents { owner, body: key, .. } = files.load(name)?;
        let is_named = || Sha256::digest(&*key)[..] == self.deployment.proving_key_sha256;
        match owner == Some(self.owner()) || is_named() {
            true => Ok(key),
            false => Err(files.damaged(name, "it is another deployment's")),
        }
    }

    /// The state in the refund ticket of `spent`, once the ticket is known to be that (C11).
    pub fn open(&self, spent: TicketId, ticket: &RefundTicket, key: &Checker) -> Result<State> {
        let refund = &ticket.refund;
        if refund.nullifier != self.secret.nullifier(spent) {
            return Err(Error::BadTicket("it is for another spend"));
        }
        key.check(ticket).map_err(|_| Error::BadTicket("its signature is wrong"))?;
        let state = self.secret.open(spent, refund.salt, refund.state);
        let state = state.ok_or(Error::BadTicket("its state is not this wallet's"))?;
        match salts::spend::belies(&self.secret, spent, (refund.salt, refund.epoch), &state) {
            true => Err(Error::BadTicket("its state or its epoch has been altered")),
            false => Ok(state),
        }
    }
}
