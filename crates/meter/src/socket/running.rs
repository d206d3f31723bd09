//! All the work that a Realtime session has under way, and what has reported already.

use std::collections::VecDeque;

use super::scribes::Scribe;
use crate::limits::REMEMBERED_WORK;

/// A piece of work, by the server's names for it, as JSON.
#[derive(Clone, PartialEq)]
pub(super) enum Work {
    Response(String),
    /// An item, and the number of its part.
    Transcription(String, u64),
}

struct Transcription {
    item: String,
    /// The model that was set when it began.
    scribe: Scribe,
    /// How many the app has been sent.
    words: u64,
    /// Some models write while they listen, and report only once the audio has been committed.
    is_committed: bool,
}

#[derive(Default)]
pub(super) struct Running {
    /// Responses that the server has yet to begin or refuse: our id for each one's event, and the app's as JSON.
    asked: VecDeque<(String, String)>,
    /// The ids of those that it has begun, and whether each has been told to stop.
    begun: Vec<(String, bool)>,
    transcriptions: VecDeque<Transcription>,
    reported: VecDeque<Work>,
}

impl Running {
    pub fn responses(&self) -> u64 {
        (self.asked.len() + self.begun.len()) as u64
    }

    pub fn is_empty(&self) -> bool {
        self.responses() == 0 && self.transcriptions.is_empty()
    }

    pub fn ask(&mut self, ours: String, theirs: String) {
        self.asked.push_back((ours, theirs));
    }

    /// The server has refused the event `named`. Returns both its ids, if it asked for a response.
    pub fn refuse(&mut self, named: &[u8]) -> Option<(String, String)> {
        self.asked.remove(self.asked.iter().position(|(it, _)| it.as_bytes() == named)?)
    }

    pub fn begin_response(&mut self, id: String) {
        if self.begun.iter().all(|(it, _)| *it != id) {
            self.begun.push((id, false));
            self.asked.pop_front();
        }
    }

    /// An item's audio has been committed, or so many of its `words` have come.
    pub fn transcribe(&mut self, item: String, scribe: Scribe, words: Option<u64>) {
        let (is_committed, words) = (words.is_none(), words.unwrap_or(0));
        let is_its = |it: &Work| matches!(it, Work::Transcription(done, _) if *done == item);
        if let Some(known) = self.transcriptions.iter_mut().find(|it| it.item == item) {
            known.is_committed |= is_committed;
            known.words += words;
        } else if is_committed || !self.reported.iter().any(is_its) {
            self.transcriptions.push_front(Transcription { item, scribe, words, is_committed });
            self.transcriptions.truncate(REMEMBERED_WORK);
        }
    }

    /// The server has thrown away the audio that was not committed. Returns the words that may never be reported, by item.
    pub fn clear_audio(&mut self) -> Vec<(String, Scribe, u64)> {
        let cleared;
        (self.transcriptions, cleared) =
            self.transcriptions.drain(..).partition(|it| it.is_committed);
        cleared.into_iter().map(|it| (it.item, it.scribe, it.words)).collect()
    }

    pub fn scribe_of(&self, item: &str) -> Option<Scribe> {
        self.transcriptions.iter().find(|it| it.item == item).map(|it| it.scribe.clone())
    }

    /// Returns false if it had ended before, so that this report is a repeat.
    pub fn end(&mut self, work: Work) -> bool {
        let before = self.begun.len() + self.transcriptions.len();
        match &work {
            Work::Response(id) => self.begun.retain(|(it, _)| it != id),
            Work::Transcription(item, _) => self.transcriptions.retain(|it| it.item != *item),
        }
        if self.reported.contains(&work) {
            return self.begun.len() + self.transcriptions.len() < before;
        }
        self.reported.push_front(work);
        self.reported.truncate(REMEMBERED_WORK);
        true
    }

    /// The messages after which all of it ends: by itself, or `at_once`. Each is given only once.
    pub fn endings(&mut self, at_once: bool) -> Vec<String> {
        let mut messages = Vec::new();
        if self.transcriptions.iter().any(|it| !it.is_committed) {
            self.transcriptions.iter_mut().for_each(|it| it.is_committed = true);
            messages.push(r#"{"type":"input_audio_buffer.commit"}"#.into());
        }
        for (id, is_told) in self.begun.iter_mut().filter(|(_, is_told)| at_once && !is_told) {
            *is_told = true;
            messages.push(format!(r#"{{"type":"response.cancel","response_id":{id}}}"#));
        }
        messages
    }
}
