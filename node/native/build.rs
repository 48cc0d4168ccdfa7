//! Sets the linker arguments of a Node-API module.

fn main() {
    napi_build::setup();
}
