//! The store's transactions, as `js/src/worker.ts` runs them.

use js_sys::{Array, Object, Reflect, Uint8Array};
use quietmeter_wallet::hosting::run::{self, Change};
use wasm_bindgen::prelude::*;

/// See [`run::transact`].
#[wasm_bindgen]
pub fn transact(news: Vec<JsValue>, locked_elsewhere: Vec<String>) -> Array {
    let (changes, locked) = run::transact(news.iter().map(read).collect(), locked_elsewhere);
    let locked = Array::from_iter(locked.into_iter().map(JsValue::from));
    Array::of2(&Array::from_iter(changes.into_iter().map(write)), &locked)
}

/// See [`run::do_without_the_store`].
#[wasm_bindgen(js_name = doWithoutTheStore)]
pub fn do_without_the_store(cause: String) {
    run::do_without_the_store(cause);
}

/// See [`run::ended`].
#[wasm_bindgen]
pub fn ended(has_the_locks: bool, failure: Option<String>) {
    run::ended(has_the_locks, failure.as_deref());
}

fn read(change: &JsValue) -> Change {
    let field = |name: &str| Reflect::get(change, &name.into()).expect("it is an object");
    Change {
        name: field("name").as_string().expect("it is a string"),
        offset: field("offset").as_f64().expect("it is a number") as usize,
        bytes: field("bytes").dyn_ref().map(Uint8Array::to_vec),
        is_synced: true,
    }
}

fn write(Change { name, offset, bytes, is_synced }: Change) -> Object {
    let (change, bytes) = (Object::new(), bytes.as_deref().map(Uint8Array::from));
    let fields: [(_, JsValue); _] = [
        ("name", name.into()),
        ("offset", offset.into()),
        ("bytes", bytes.into()),
        ("isSynced", is_synced.into()),
    ];
    for (name, value) in fields {
        Reflect::set(&change, &name.into(), &value).expect("it is an object");
    }
    change
}
