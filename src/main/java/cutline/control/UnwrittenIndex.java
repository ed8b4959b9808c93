package cutline.control;

/**
 * An index that a restore by files leaves to the server.
 *
 * @param collection as users name it
 * @param why it quotes no document
 */
public record UnwrittenIndex(String collection, String index, String why) {
    public String describe() {
        return index + " of " + collection + " (" + why + ")";
    }
}
