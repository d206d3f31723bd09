//! Keeps requests that will be refused off the line.
//!
//! A client sends a whole body before it hears of a refusal, and does so again at each try. So a server
//! that has refused one can shrink the window that streams begin with, until it takes one. Only the
//! client is told: what this end accepts stays as it was, so no bytes are ever in excess.

use crate::Stream;
use crate::frame::{INITIAL_WINDOW, SETTINGS};
use crate::limits::{NARROW_WINDOW, NARROWINGS};
use crate::state::Connection;

impl Stream {
    /// For a server that refuses this request. It does nothing while another is arriving, which would stall.
    pub fn narrow_uploads(&self) {
        let mut connection = self.connection.lock();
        let Connection { streams, is_narrow, narrowings, .. } = &*connection;
        let is_alone = || streams.iter().all(|(id, it)| it.has_received_end || *id == self.id);
        if !is_narrow && *narrowings < NARROWINGS && is_alone() {
            (connection.is_narrow, connection.narrowings) = (true, connection.narrowings + 1);
            connection.announce_window(NARROW_WINDOW);
        }
    }

    /// A server that has ever done so must call this for each request whose body it wants.
    pub fn restore_uploads(&self) {
        let mut connection = self.connection.lock();
        if std::mem::take(&mut connection.is_narrow) {
            let window = connection.settings.window;
            connection.announce_window(window);
        }
    }
}

impl Connection {
    fn announce_window(&mut self, bytes: u32) {
        self.put(
            SETTINGS,
            0,
            0,
            &[&INITIAL_WINDOW.to_be_bytes()[..], &bytes.to_be_bytes()].concat(),
        );
    }
}
