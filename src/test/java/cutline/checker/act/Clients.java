package cutline.checker.act;

import cutline.checker.Dice;
import cutline.checker.Loops;
import cutline.checker.record.History;
import java.time.Duration;

/** All the database's clients, which start and stop together. */
public final class Clients implements AutoCloseable {
    static final Duration BETWEEN_WRITES = Duration.ofMillis(10);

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
        for (int number = 0; number < Writer.COUNT; number++) {
            Writer writer = new Writer(database, number, dice.split());
            loops.repeat(() -> BETWEEN_WRITES, () -> history.add(writer.writeAny()));
        }
        Churn churn = new Churn(database, history);
        Dice moves = dice.split();
        loops.repeat(() -> moves.seconds(1, 8), () -> churn.moveChunk(moves));
        Dice ddl = dice.split();
        loops.repeat(() -> ddl.seconds(0, 2), () -> camera.betweenPictures(() -> churn.changeCatalog(ddl)));
        Dice pictures = dice.split();
        loops.repeat(() -> pictures.seconds(1, 5), () -> camera.tryNow(pictures.oneIn(3)));
    }

    /** Returns once every request has had its answer. */
    @Override
    public void close() {
        loops.close();
    }
}
