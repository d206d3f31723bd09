//! What the client asks of JavaScript. `js/src/host.ts` describes each function.

use js_sys::Promise;
use wasm_bindgen::prelude::*;

#[wasm_bindgen(raw_module = "./host.js")]
extern "C" {
    #[wasm_bindgen(js_name = steadyTime)]
    pub fn steady_time() -> f64;
    #[wasm_bindgen(js_name = turnAfter)]
    pub fn turn_after(milliseconds: f64);

    #[wasm_bindgen(js_name = queuesRequests)]
    pub fn queues_requests(url: &str) -> bool;
    pub fn send(method: &str, url: &str, body: &[u8]) -> u32;
    #[wasm_bindgen(js_name = replyHead)]
    pub fn reply_head(exchange: u32) -> Promise;
    #[wasm_bindgen(js_name = replyPiece)]
    pub fn reply_piece(exchange: u32) -> Promise;
    #[wasm_bindgen(js_name = hangUp)]
    pub fn hang_up(exchange: u32);
}
