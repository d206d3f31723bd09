//! K2: the latest epoch that a message could have a replica write down.
//!
//! A record of a far epoch would never expire, whatever was done about its writer.

use quietmeter_protocol::Epoch;

use crate::{
    Accepted, Fetched, Notice, PeerMessage, Question, Record, ReplicaAnswer, Request, Terms,
};

fn of_claim(terms: &Terms, accepted: Option<&Accepted>) -> Epoch {
    terms.epoch.max(terms.floor).max(accepted.map_or(0, |accepted| accepted.settlement.epoch))
}

fn of_record(record: &Record) -> Epoch {
    of_claim(&record.terms, record.accepted.as_ref())
}

impl Question {
    pub(crate) fn latest_epoch(&self) -> Epoch {
        let accepted = if let Self::Accept { accepted, .. } = self { Some(accepted) } else { None };
        self.terms().map_or(0, |terms| of_claim(terms, accepted))
    }
}

impl Request {
    pub fn latest_epoch(&self) -> Epoch {
        match self {
            Self::Ask { question, .. } => question.latest_epoch(),
            Self::Decided { settlement, .. } => settlement.epoch,
            Self::Notices { notices, .. } => {
                let epochs = notices.iter().map(|(_, notice)| match notice {
                    Notice::Claimed(terms) => of_claim(terms, None),
                    Notice::Decided(settlement) | Notice::Found(settlement) => settlement.epoch,
                });
                epochs.max().unwrap_or(0)
            }
            Self::Release { .. } | Self::Running(_) | Self::Audit { .. } | Self::Inspect { .. } => {
                0
            }
            Self::RollCall | Self::Present { .. } => 0,
        }
    }
}

impl PeerMessage {
    pub fn latest_epoch(&self) -> Epoch {
        let latest = match self {
            Self::Request(request) => Some(request.latest_epoch()),
            // A sweep passes these on to every replica.
            Self::Reply(reply) => match &reply.answer {
                ReplicaAnswer::Promised(accepted) => {
                    accepted.as_ref().map(|it| it.settlement.epoch)
                }
                ReplicaAnswer::Open { record, .. } => Some(of_record(record)),
                ReplicaAnswer::Decided(settlement) => Some(settlement.epoch),
                _ => None,
            },
            Self::Fetched { fetched: Fetched::Open { records, .. }, .. } => {
                records.iter().map(|(_, record)| of_record(record)).max()
            }
            Self::Fetched { fetched: Fetched::Settled(portion), .. } => {
                portion.settlements.iter().map(|(_, settlement)| settlement.epoch).max()
            }
            // A sealed file is taken for the epoch that the summary lists it under.
            Self::Fetched { fetched, .. } => {
                fetched.summary().and_then(|it| it.filed.iter().map(|(epoch, _)| *epoch).max())
            }
            Self::Fetch { .. } | Self::Copied { .. } | Self::Waive { .. } | Self::Waived { .. } => {
                None
            }
        };
        latest.unwrap_or(0)
    }
}
