//! Writes the JavaScript that loads a WebAssembly module. Usage: `MODULE DIRECTORY`.

use anyhow::{Result, bail};
use wasm_bindgen_cli_support::Bindgen;

fn main() -> Result<()> {
    let [_, module, directory] = &Vec::from_iter(std::env::args_os())[..] else {
        bail!("name the module, and a directory for the output");
    };
    let mut bindgen = Bindgen::new();
    bindgen.input_path(module).out_name("quietmeter").web(true)?.typescript(true);
    bindgen.remove_name_section(true).remove_producers_section(true).generate(directory)
}
