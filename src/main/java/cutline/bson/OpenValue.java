package cutline.bson;

/** A value of an {@link EditedDocument} that is held in parts, so that a change to one costs nothing for the others. */
sealed interface OpenValue permits OpenBinary, OpenContainer {
    /** Writes the value without its type and name. */
    void writeTo(BsonOutput out);
}
