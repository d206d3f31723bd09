//! The marks by which a store node finds out that its disk is an earlier copy (S18).

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use quietmeter_shardmap::{DiskMark, MarkReport};

use crate::limits::{ATTEMPT, FIRST_RETRY};
use crate::members::Connection;
use crate::message::{Format, Request, Success};
use crate::{Error, LedgerClient, Phase};

impl LedgerClient {
    /// Records the report's mark, if it has one, and returns the node's latest, confirmed with a
    /// majority. A ledger that is not upgraded yet has none. Store nodes only.
    pub async fn report_mark(&self, report: MarkReport) -> Result<Option<DiskMark>, Error> {
        let request = Request::DiskMark(report);
        tokio::select! {
            biased;
            answer = self.call(&request) => match answer? {
                Success::DiskMark(latest) => Ok(latest),
                _ => Err(Error::Mismatch),
            },
            true = self.has_member_before(request.format()) => Ok(None),
        }
    }

    /// Whether a node that is in touch with a majority does not read `format`. Unlike
    /// [`is_older_than`](Self::is_older_than), this needs no upgraded node to be silent or to serve.
    async fn has_member_before(&self, format: Format) -> bool {
        // An upgraded ledger has usually answered by then, and is spared the questions.
        tokio::time::sleep(FIRST_RETRY).await;
        let nodes = self.members.connections();
        let serves_without = async |node: &Connection| {
            let phase = async |since| node.call_since(since, &Request::Phase, ATTEMPT).await;
            matches!(phase(format).await, Ok(None))
                && matches!(
                    phase(Request::Phase.format()).await,
                    Ok(Some(Ok(Success::Phase(Phase::Leading | Phase::Following))))
                )
        };
        let answers: FuturesUnordered<_> = nodes.iter().map(serves_without).collect();
        answers.any(std::future::ready).await
    }
}
