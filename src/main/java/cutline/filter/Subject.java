package cutline.filter;

/** What an operator is applied to: the values at a path in a document, or under {@code $elemMatch} one element. */
@FunctionalInterface
interface Subject<T> {
    /** What a path that ends at an array leads to. */
    enum Leaf {
        ARRAY_ALONE,
        ARRAY_AND_ELEMENTS
    }

    boolean anyPasses(T from, Leaf leaf, ValueTest test);
}
