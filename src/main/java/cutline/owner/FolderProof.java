package cutline.owner;

import cutline.base.Refused;
import cutline.control.Control;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.store.ObjectStore;
import cutline.store.Scheme;
import cutline.store.StoreAddress;
import cutline.store.StoreCheck;
import java.util.Optional;
import java.util.UUID;

/**
 * Proves that a path is the same folder on every host, and not a copy of it. A control row names a token, which is an object in
 * the folder. Each agent must find it there, and then replaces it, so a copy is found out as soon as any agent has had its turn.
 * Other kinds of store need no such proof.
 */
public final class FolderProof {
    public record Token(String key) {}

    private final Rows<Token> rows;
    private final StoreAddress address;
    private final ObjectStore store;

    public FolderProof(Control control, StoreAddress address, ObjectStore store) {
        this.rows = new Rows<>(control.table(), "folder/" + address, Token.class);
        this.address = address;
        this.store = store;
    }

    /** Makes the folder that this host sees the one that all must see. */
    public void begin() {
        boolean done = address.scheme() != Scheme.FILE;
        while (!done) {
            done = replace(rows.get(Rows.ONLY));
        }
    }

    /** Throws {@link Refused} if this host sees another folder. */
    public void require() {
        if (address.scheme() == Scheme.FILE) {
            found();
        }
    }

    /** The same, and it then leaves a new token. */
    public void renew() {
        if (address.scheme() == Scheme.FILE && !replace(found())) {
            // Another agent's token, which is as new, shows as much.
            found();
        }
    }

    private Optional<Row<Token>> found() {
        Optional<Row<Token>> row = rows.get(Rows.ONLY);
        while (row.isPresent() && store.list(row.get().value().key(), 1).isEmpty()) {
            Optional<Row<Token>> again = rows.get(Rows.ONLY);
            if (again.map(Row::value).equals(row.map(Row::value))) {
                throw new Refused(
                        "on this host " + address + " is not the folder that the cluster's agents last wrote to."
                                + " Mount that one. If this one has taken its place, run 'cutline init --take-over'");
            }
            row = again;
        }
        return row;
    }

    private boolean replace(Optional<Row<Token>> seen) {
        Token token = new Token(StoreCheck.FOLDER + "folder-" + UUID.randomUUID());
        store.putIfAbsent(token.key(), new byte[1]);
        boolean replaced = rows.writeOver(seen, Rows.ONLY, token).isPresent();
        (replaced ? seen.map(Row::value) : Optional.of(token)).map(Token::key).ifPresent(store::delete);
        return replaced;
    }
}
