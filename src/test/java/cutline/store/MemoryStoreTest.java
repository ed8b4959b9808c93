package cutline.store;

class MemoryStoreTest extends StoreContract {
    @Override
    protected ObjectStore openEmpty() {
        return new MemoryStore();
    }
}
