//! The files of a cluster's directory that cannot be made again, and every copy of them.
//!
//! A [`Survey`] works out which deployment most of them belong to. A copy that disagrees may be
//! somebody's only one, so it is named and never replaced. One that is missing is put back.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail};
use quietmeter_protocol::{Deployment, HeadKey, api};
use quietmeter_transport::{Authority, Revocation, Role};
use zeroize::Zeroizing;

use crate::cluster::{NODES, issued};
use crate::files;
use crate::keys::{self, AUTHORITY, AUTHORITY_KEY, DEPLOYMENT, PROVING_KEY, SECRETS, Secret, Seed};
use crate::record::{self, Founding, Owner};

pub(crate) const OWNER: &str = "owner.toml";
pub(crate) const FOUNDED: &str = "founded";
const TOP: &str = "";
const OPERATOR: &str = Role::Operator.as_str();
const BILLING: &str = Role::Billing.as_str();
/// An error names this many files and counts the rest.
const MOST_NAMED: usize = 12;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Owner,
    Founding,
    Deployment,
    ProvingKey,
    Secret(Secret),
    Authority,
    AuthorityKey,
}

impl Kind {
    const ALL: [Self; 8] = [
        Self::Owner,
        Self::Founding,
        Self::Deployment,
        Self::ProvingKey,
        Self::Secret(Secret::Refund),
        Self::Secret(Secret::Head),
        Self::Authority,
        Self::AuthorityKey,
    ];

    fn file(self) -> &'static str {
        match self {
            Self::Owner => OWNER,
            Self::Founding => FOUNDED,
            Self::Deployment => DEPLOYMENT,
            Self::ProvingKey => PROVING_KEY,
            Self::Secret(secret) => secret.file(),
            Self::Authority => AUTHORITY,
            Self::AuthorityKey => AUTHORITY_KEY,
        }
    }

    /// The directories that keep it, apart from bundles. `secrets/` has every kind, so that it is a
    /// whole backup.
    fn homes(self) -> &'static [&'static str] {
        match self {
            Self::Owner | Self::Deployment | Self::ProvingKey => &[TOP, SECRETS],
            Self::Founding => &[TOP, OPERATOR, SECRETS],
            Self::Secret(_) | Self::AuthorityKey => &[SECRETS],
            Self::Authority => &[SECRETS, OPERATOR, BILLING],
        }
    }
}

struct Copy {
    kind: Kind,
    path: PathBuf,
    bytes: Zeroizing<Vec<u8>>,
}

impl Copy {
    fn text(&self) -> &str {
        std::str::from_utf8(&self.bytes).unwrap_or("").trim_start_matches('\u{feff}')
    }

    fn owner(&self) -> Option<Owner> {
        record::parse(self.text().as_bytes()).filter(|_| self.kind == Kind::Owner)
    }

    fn deployment(&self) -> Option<Deployment> {
        match self.kind {
            Kind::Owner => Some(self.owner()?.deployment),
            Kind::Deployment => keys::parse_deployment(self.text()).ok(),
            _ => None,
        }
    }

    /// `None` for a file that says nothing about deployments.
    fn fits(&self, deployment: &Deployment) -> Option<bool> {
        Some(match self.kind {
            Kind::Owner | Kind::Deployment => self.deployment().as_ref() == Some(deployment),
            // Even a damaged one shows that the ledger was founded, which is all that matters.
            Kind::Founding => Founding::parse(self.text().as_bytes())?.id == deployment.id(),
            Kind::ProvingKey => keys::is_proving_key(&self.bytes, deployment),
            Kind::Secret(secret) => {
                keys::parse_seed(self.text()).is_some_and(|seed| secret.is_of(&seed, deployment))
            }
            Kind::Authority | Kind::AuthorityKey => return None,
        })
    }
}

/// Every copy that a directory holds now.
pub(crate) struct Survey {
    directory: PathBuf,
    copies: Vec<Copy>,
}

/// What a directory's copies agree on.
pub(crate) struct Estate {
    pub deployment: Deployment,
    pub authority: Authority,
    pub head_key: HeadKey,
    /// That of generation 0.
    pub refund_seed: Seed,
    pub founding: Option<Founding>,
    pub revoked: Vec<Revocation>,
    /// Whether to replace even the certificates that are still good.
    pub renews_all: bool,
}

impl Survey {
    pub(crate) fn of(directory: &Path) -> Result<Self> {
        // A link into a drive that is not mounted must not pass for a directory without keys.
        let secrets = directory.join(SECRETS);
        quietmeter_files::resolve(&secrets)
            .with_context(|| format!("cannot read {}", secrets.display()))?;
        let bundles = files::subdirectories(&directory.join(NODES))?;
        let mut copies = Vec::new();
        for kind in Kind::ALL {
            let homes = kind.homes().iter().map(|home| directory.join(home));
            for path in homes.chain(bundles.iter().cloned()).map(|place| place.join(kind.file())) {
                match quietmeter_files::resolve(&path).and_then(std::fs::read) {
                    Ok(bytes) => copies.push(Copy { kind, path, bytes: bytes.into() }),
                    Err(cause) if cause.kind() == ErrorKind::NotFound => {}
                    Err(cause) => bail!("cannot read {}: {cause}", path.display()),
                }
            }
        }
        Ok(Self { directory: directory.to_owned(), copies })
    }

    /// Whether nothing here could belong to a deployment that was ever used.
    pub(crate) fn is_blank(&self) -> bool {
        let secrets = self.directory.join(SECRETS);
        let is_unused = |copy: &Copy| copy.path.starts_with(&secrets);
        let was_interrupted = keys::is_unfinished(&secrets) && self.copies.iter().all(is_unused);
        (self.copies.is_empty() || was_interrupted) && !self.directory.join(NODES).exists()
    }

    /// Fails, with what to do, unless all copies agree and none of the needed kinds is gone.
    pub(crate) fn judge(&self) -> Result<Estate> {
        let deployment = self.deployment()?;
        let certificate = self.certificate(&deployment);
        let authority_of = |key: &Copy| Authority::from_pem(certificate.as_ref()?, key.text()).ok();
        let is_right = |copy: &Copy| match copy.kind {
            Kind::Authority => certificate.as_ref().is_some_and(|it| same_pem(it, copy.text())),
            Kind::AuthorityKey => authority_of(copy).is_some(),
            Kind::Owner if let Some((owner, it)) = copy.owner().zip(certificate.as_ref()) => {
                owner.deployment == deployment && same_pem(it, &owner.authority)
            }
            _ => copy.fits(&deployment).unwrap_or(true),
        };
        let (right, wrong): (Vec<_>, Vec<_>) = self.copies.iter().partition(|copy| is_right(copy));
        let is_lost = |kind: Kind| match kind {
            Kind::Owner | Kind::Founding | Kind::Deployment => false,
            Kind::Authority => certificate.is_none(),
            _ => right.iter().all(|copy| copy.kind != kind),
        };

        let mut faults = Vec::new();
        for copy in &wrong {
            let cure = if is_lost(copy.kind) { RESTORE } else { MOVE_OUT };
            faults.push(format!(
                "{} is damaged or another deployment's: {cure}",
                copy.path.display()
            ));
        }
        for kind in Kind::ALL {
            if is_lost(kind) && wrong.iter().all(|copy| copy.kind != kind) {
                let path = self.directory.join(SECRETS).join(kind.file());
                faults.push(format!("{} is missing: {RESTORE}", path.display()));
            }
        }
        if !faults.is_empty() {
            // What only a backup can cure comes first, since the list may be cut short.
            faults.sort_by_key(|fault| !fault.ends_with(RESTORE));
            let more = faults.len().saturating_sub(MOST_NAMED);
            faults.truncate(MOST_NAMED);
            faults.extend((more > 0).then(|| format!("and {more} more")));
            bail!(
                "{} holds deployment {}, and nothing was changed. Mend these, and run `quietmeter \
                 provision` again:\n  {}",
                self.directory.display(),
                deployment.id(),
                faults.join("\n  ")
            );
        }
        let authority = self.all(Kind::AuthorityKey).find_map(authority_of);
        let marks = self.all(Kind::Founding).map(|mark| {
            let unread = Founding { id: deployment.id(), replicas: None, shards: None };
            Founding::parse(mark.text().as_bytes()).unwrap_or(unread)
        });
        let founding = marks.max_by_key(|mark| mark.replicas);
        let seed =
            |secret| self.all(Kind::Secret(secret)).find_map(|it| keys::parse_seed(it.text()));
        let seeds = seed(Secret::Head).zip(seed(Secret::Refund));
        let (authority, (head_seed, refund_seed)) = authority.zip(seeds).expect("none is lost");
        let (head_key, revoked) =
            (HeadKey::from_seed(&head_seed), issued::revocations(&self.directory, &authority)?);
        Ok(Estate {
            authority,
            head_key,
            refund_seed,
            deployment,
            founding,
            revoked,
            renews_all: false,
        })
    }

    /// Gives each kind's homes a copy. `estate` is what [`Self::judge`] returned.
    ///
    /// Returns why `secrets/` could not be written, since it may be mounted read-only.
    pub(crate) fn fill(&self, estate: &Estate) -> Result<Option<anyhow::Error>> {
        let Estate { deployment, authority, founding, .. } = estate;
        let authority = authority.certificate_pem().to_owned();
        let mut unwritten = None;
        for kind in Kind::ALL {
            let made = match kind {
                Kind::Owner => record::to_text(&Owner {
                    id: deployment.id(),
                    authority: authority.clone(),
                    deployment: deployment.clone(),
                }),
                Kind::Founding if let Some(founding) = founding => record::to_text(founding),
                Kind::Founding => continue,
                Kind::Deployment => serde_json::to_string_pretty(deployment)?,
                Kind::Authority => authority.clone(),
                _ => String::new(),
            };
            let bytes = if made.is_empty() { self.bytes(kind) } else { made.as_bytes() };
            for home in kind.homes() {
                let path = self.directory.join(home).join(kind.file());
                let written = match kind {
                    Kind::Founding => files::write(&path, bytes),
                    _ if path.exists() => continue,
                    _ => files::create(&path, bytes),
                };
                match written {
                    Err(cause) if *home == SECRETS => unwritten = Some(cause),
                    written => written?,
                }
            }
        }
        Ok(unwritten)
    }

    /// The bytes of a file that [`Self::judge`] has passed.
    pub(crate) fn file(&self, name: &str) -> &[u8] {
        let copy = self.copies.iter().find(|copy| copy.kind.file() == name);
        &copy.expect("a judged directory has every key").bytes
    }

    fn bytes(&self, kind: Kind) -> &[u8] {
        self.file(kind.file())
    }

    fn all(&self, kind: Kind) -> impl Iterator<Item = &Copy> {
        self.copies.iter().filter(move |copy| copy.kind == kind)
    }

    /// The deployment that most files belong to. A record with a checksum counts twice.
    fn deployment(&self) -> Result<Deployment> {
        let mut candidates: Vec<_> = self.copies.iter().filter_map(Copy::deployment).collect();
        candidates.sort_by_cached_key(|deployment| deployment.id().0);
        candidates.dedup();
        if candidates.len() == 1 {
            return Ok(candidates.remove(0));
        }
        let votes = |deployment: &Deployment| -> usize {
            let fitting = self.copies.iter().filter(|copy| copy.fits(deployment) == Some(true));
            fitting.map(|copy| if copy.kind == Kind::Owner { 2 } else { 1 }).sum()
        };
        let mut ranked: Vec<_> = candidates.into_iter().map(|it| (votes(&it), it)).collect();
        ranked.sort_by_key(|(votes, _)| *votes);
        let path = self.directory.join(DEPLOYMENT);
        let fetch = format!(
            "Any node's bundle has the right one, and any gateway serves it at {}. Save it as {}",
            api::DEPLOYMENT_PATH,
            path.display()
        );
        match &ranked[..] {
            [] => Err(anyhow!(
                "{} holds a cluster's files, but no readable {DEPLOYMENT}, and nothing was \
                 changed. {fetch}. To begin a new deployment, use an empty directory",
                self.directory.display()
            )),
            [.., (second, one), (first, other)] if first == second => Err(anyhow!(
                "{} holds as many files of deployment {} as of {}, and nothing was changed. \
                 {fetch}, and move the other deployment's files out",
                self.directory.display(),
                one.id(),
                other.id()
            )),
            [.., (_, elected)] => Ok(elected.clone()),
        }
    }

    /// The owner's record names the authority. A directory from 0.2.0 has none, so its copies vote.
    fn certificate(&self, deployment: &Deployment) -> Option<String> {
        let mut owners = self.copies.iter().filter_map(Copy::owner);
        if let Some(owner) = owners.find(|owner| owner.deployment == *deployment) {
            return Some(owner.authority);
        }
        let votes = |candidate: &&Copy| {
            let same = |copy: &&Copy| same_pem(copy.text(), candidate.text());
            let opens = |key: &Copy| Authority::from_pem(candidate.text(), key.text()).is_ok();
            (
                self.all(Kind::Authority).filter(same).count(),
                self.all(Kind::AuthorityKey).any(opens),
            )
        };
        let mut candidates: Vec<_> = self.all(Kind::Authority).collect();
        candidates.sort_by_key(|copy| copy.text());
        candidates.dedup_by_key(|copy| copy.text());
        candidates.into_iter().max_by_key(votes).map(|copy| copy.text().to_owned())
    }
}

const MOVE_OUT: &str = "move it out of the cluster's directory, which has the right one";
const RESTORE: &str = "copy the right one there, from the backup of secrets/";

/// Text tools may change the line ends.
pub(crate) fn same_pem(one: &str, other: &str) -> bool {
    one.split_whitespace().eq(other.split_whitespace())
}
