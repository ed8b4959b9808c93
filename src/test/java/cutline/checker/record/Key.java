package cutline.checker.record;

/** One document's place. */
public record Key(String namespace, int id) {
    @Override
    public String toString() {
        return namespace + "/" + id;
    }
}
