package cutline.checker.act;

import cutline.checker.Dice;
import cutline.checker.Loops;
import cutline.checker.record.History;
import cutline.checker.record.Names;
import cutline.checker.record.Write;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** All the database's clients, which start and stop together. */
public final class Clients implements AutoCloseable {
    static final Duration BETWEEN_WRITES = Duration.ofMillis(10);

    private static final List<String> MOVED = List.of(Names.PARCELS, Names.PARCELS, Names.ROUTES);

    private final Database database;
    private final Camera camera;
    private final History history;
    private final Dice dice;
    private Loops loops = new Loops();

    public Clients(Database database, Camera camera, History history, Dice dice) {
        this.database = database;
        this.camera = camera;
        this.history = history;
        this.dice = dice;
    }

    public void start() {
        loops = new Loops();
        write(loops, null, history::add);
        Churn churn = new Churn(database, history);
        Dice ddl = dice.split();
        loops.repeat(() -> ddl.seconds(0, 2), () -> camera.betweenPictures(() -> churn.changeCatalog(ddl)));
        Dice pictures = dice.split();
        loops.repeat(() -> pictures.seconds(1, 5), () -> camera.tryNow(pictures.oneIn(3)));
    }

    /** Adds the writers and the chunk moves to {@code running}. No write goes to {@code spared}. */
    void write(Loops running, @Nullable String spared, Consumer<Write> record) {
        for (int number = 0; number < Writer.COUNT; number++) {
            Writer writer = new Writer(database, number, spared, dice.split());
            running.repeat(() -> BETWEEN_WRITES, () -> record.accept(writer.writeAny()));
        }
        Churn churn = new Churn(database, history);
        Dice moves = dice.split();
        running.repeat(() -> moves.seconds(1, 8), () -> churn.moveChunk(MOVED, moves));
    }

    /** Returns once every request has had its answer. */
    @Override
    public void close() {
        loops.close();
    }
}
