//! What the wallet asks of JavaScript. `js/src/host.ts` describes each function.

use js_sys::{Promise, Uint8Array};
use wasm_bindgen::prelude::*;

#[wasm_bindgen(raw_module = "./host.js")]
extern "C" {
    #[wasm_bindgen(js_name = bootId)]
    pub fn boot_id() -> Option<String>;
    #[wasm_bindgen(js_name = relayDate)]
    pub fn relay_date() -> Option<f64>;

    #[wasm_bindgen(js_name = wantStore)]
    pub fn want_store();
    #[wasm_bindgen(js_name = storeId)]
    pub fn store_id() -> String;

    #[wasm_bindgen(js_name = isKeyChecked)]
    pub fn is_key_checked(sha256: &str) -> bool;
    #[wasm_bindgen(js_name = inProver)]
    pub fn in_prover(step: &str, task: &[u8], key: Option<Uint8Array>) -> Promise;
}
