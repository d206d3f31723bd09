//! Quietmeter's wallet as a WebAssembly module, which `js/` wraps as the npm package.
//!
//! It only translates between JavaScript's values and those of [`quietmeter_wallet`]. Documents cross as JSON, and
//! `js/src/types.ts` describes them.

#![cfg(target_family = "wasm")]

mod call;
mod commands;
mod opening;
mod store;

use js_sys::{Reflect, Uint8Array};
use quietmeter_wallet::Error;
use quietmeter_wallet::hosting::{Refusal, run};
use wasm_bindgen::prelude::*;

#[wasm_bindgen(raw_module = "./host.js")]
extern "C" {
    fn say(message: &str);
    fn panicked(cause: &str);
}

#[wasm_bindgen(start)]
fn start() {
    std::panic::set_hook(Box::new(|panic| panicked(&panic.to_string())));
}

/// Call when the timer rings.
#[wasm_bindgen]
pub fn turn() {
    run::turn();
}

/// Does a task of another instance, and gives an `Outcome`.
#[wasm_bindgen]
pub fn prove(task: &[u8], key: Option<Vec<u8>>) -> JsValue {
    match run::work_as_prover(task, key.as_deref()) {
        Ok(result) => Uint8Array::from(&result[..]).into(),
        Err(cause) => cause.to_string().into(),
    }
}

/// It becomes an `Error` with a `code`.
pub struct Failure {
    code: String,
    message: String,
}

impl From<Error> for Failure {
    fn from(cause: Error) -> Self {
        let code = match cause {
            Error::NoWallet(_) => {
                return Self::new("no_wallet", "there is no wallet in this storage");
            }
            Error::AlreadyExists(_) => {
                return Self::new("wallet_exists", "this storage has a wallet already");
            }
            _ => Refusal::kind_of(&cause).1,
        };
        Self::new(code.as_str().unwrap_or_default(), cause)
    }
}

impl Failure {
    fn new(code: &str, message: impl ToString) -> Self {
        Self { code: code.into(), message: message.to_string() }
    }
}

impl From<Failure> for JsValue {
    fn from(Failure { code, message }: Failure) -> Self {
        let error = js_sys::Error::new(&message);
        Reflect::set(&error, &"code".into(), &code.into()).expect("it is an object");
        error.into()
    }
}

fn bad_input(cause: impl ToString) -> Error {
    Error::Input(cause.to_string())
}

/// Its errors name no line or column, since the caller never saw the text.
fn parse<T: serde::de::DeserializeOwned>(json: &str) -> Result<T, Error> {
    serde_json::from_str(json).and_then(serde_json::from_value).map_err(bad_input)
}

/// Does `work` among the wallet's tasks.
async fn as_a_task<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> T {
    run::spawn(work).await.expect("a panic stops the module")
}
