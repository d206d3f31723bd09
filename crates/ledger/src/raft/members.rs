//! Changes of the ledger's members. None may leave the running nodes without a majority.

use futures_util::StreamExt;
use openraft::ChangeMembers;
use quietmeter_ledger_client::Peer;
use quietmeter_ledger_client::message::Failure;
use quietmeter_shardmap::majority;

use crate::limits::{MEMBERS, MEMBERS_NOTICE, PEER_CALL};
use crate::migrate::is_upgraded;
use crate::raft::peers::{PeerRequest, refused, unavailable};
use crate::raft::replica::Replica;
use crate::raft::{MemberId, member_id};

impl Replica {
    /// On the leader. The newcomer has to have rejoined, or it would count towards majorities that it
    /// cannot help to make.
    pub async fn add_member(&self, peer: Peer) -> Result<(), Failure> {
        let _one_at_a_time = self.changing_members.lock().await;
        let mut members = self.members_but(&peer.name).await?;
        if members.len() >= MEMBERS {
            return Err(refused(format!("a ledger has at most {MEMBERS} members")));
        }
        let unfit = |cause| unavailable(format!("{} cannot be a member yet: {cause}", peer.name));
        is_upgraded(&self.peers, &peer).await.map_err(unfit)?;
        members.push(peer.clone());
        let change = ChangeMembers::AddVoters([(member_id(&peer.name), peer)].into());
        self.change_members(change, members).await
    }

    /// On the leader.
    pub async fn remove_member(&self, name: &str) -> Result<(), Failure> {
        let _one_at_a_time = self.changing_members.lock().await;
        let members = self.members_but(name).await?;
        if members.is_empty() {
            return Err(refused(format!("{name} is the ledger's last member")));
        }
        tokio::time::sleep(MEMBERS_NOTICE).await;
        self.change_members(ChangeMembers::RemoveVoters([member_id(name)].into()), members).await
    }

    async fn members_but(&self, name: &str) -> Result<Vec<Peer>, Failure> {
        if !self.raft.is_leader() {
            return Err(unavailable("only the leader changes the members"));
        }
        self.current().await?;
        Ok(self.members().into_iter().filter(|member| member.name != name).collect())
    }

    /// Raft acts on a change as soon as it is in the log, and needs a majority of the new members for
    /// everything after it, its own undoing included. So they are counted first.
    async fn change_members(
        &self,
        change: ChangeMembers<MemberId, Peer>,
        after: Vec<Peer>,
    ) -> Result<(), Failure> {
        let may_be_down = after.len() - majority(after.len());
        let others = after.iter().filter(|member| member.name != self.peers.me().name);
        let mut silent: Vec<&str> = others.map(|member| &*member.name).collect();
        // Only a node that votes in this history answers this.
        let mut answers = self.peers.poll(after.clone(), &PeerRequest::Clock, PEER_CALL);
        while silent.len() > may_be_down {
            let Some((peer, _)) = answers.next().await else {
                return Err(refused(format!(
                    "that would leave the ledger without a majority, since it has no answer from \
                     {}: start that, or drain it first",
                    silent.join(", ")
                )));
            };
            silent.retain(|name| *name != peer.name);
        }
        self.raft.change_membership(change, false).await.map(drop).map_err(unavailable)
    }
}
