package cutline.checker.act;

import com.mongodb.MongoException;
import com.mongodb.MongoNamespace;
import cutline.checker.record.History;
import cutline.checker.record.Mark;
import cutline.checker.record.Names;
import cutline.checker.record.Picture;
import cutline.checker.record.Times;
import cutline.lab.judge.Judge;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.Await;
import java.time.Instant;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.bson.BsonTimestamp;

/** Takes snapshot reads through mongos, and keeps the newest as times to restore to. */
public final class Camera {
    private static final int PICTURES_KEPT = 40;
    private static final int ATTEMPTS_FOR_A_BACKUP = 3;

    private final Database database;
    private final Judge judge;
    private final History history;
    private final Deque<Picture> album = new ConcurrentLinkedDeque<>();
    /** A snapshot read cannot look back across a drop or rename. */
    private final Lock catalog = new ReentrantLock(true);

    public Camera(Database database, History history) {
        this.database = database;
        this.judge = new Judge(database.client());
        this.history = history;
    }

    public Picture now() {
        return Await.value("a snapshot read", () -> tryNow(false));
    }

    /** Neither recorded nor restored to, so it may be of another cluster. */
    public Picture nowOffTheRecord() {
        return Await.value("a snapshot read", () -> Optional.of(picture(judge.time())));
    }

    /** After every write that has been acknowledged, and before every later one. */
    BsonTimestamp time() {
        return Await.value("the cluster time", () -> Optional.of(judge.time()));
    }

    Optional<Picture> tryNow(boolean atEndOfSecond) {
        catalog.lock();
        try {
            BsonTimestamp now = judge.time();
            // After a clock's jump, this second lasts for minutes.
            boolean endsSoon = Times.second(now).isBefore(Instant.now().plusSeconds(1));
            BsonTimestamp time = atEndOfSecond && endsSoon ? Times.endOfSecond(now) : now;
            return Optional.of(keep(picture(time)));
        } catch (MongoException e) {
            history.note("a snapshot read failed: " + e.getMessage());
            return Optional.empty();
        } finally {
            catalog.unlock();
        }
    }

    Optional<Picture> tryBackup(String id, BsonTimestamp time) {
        for (int attempt = 0; attempt < ATTEMPTS_FOR_A_BACKUP; attempt++) {
            try {
                return Optional.of(keep(new Picture(mark(time, Names.STEADY_COLLECTIONS, false), null, id)));
            } catch (MongoException e) {
                history.note("a snapshot read at backup " + id + " failed: " + e.getMessage());
            }
        }
        return Optional.empty();
    }

    /** The judge's view too. DDL must have rested since before that time. */
    Optional<Picture> tryAllOfBackup(String id, BsonTimestamp time) {
        try {
            Picture all = picture(time);
            return Optional.of(keep(new Picture(all.mark(), all.judged(), id)));
        } catch (MongoException e) {
            history.note("a snapshot read at backup " + id + " failed: " + e.getMessage());
            return Optional.empty();
        }
    }

    List<Picture> album() {
        return List.copyOf(album);
    }

    void betweenPictures(Runnable ddl) {
        catalog.lock();
        try {
            ddl.run();
        } finally {
            catalog.unlock();
        }
    }

    private Picture picture(BsonTimestamp time) {
        Snapshot judged = judge.at(time);
        List<String> collections = judged.namespaces().entrySet().stream()
                .filter(entry -> entry.getValue().count() > 0)
                .map(entry -> entry.getKey())
                .toList();
        return new Picture(mark(time, collections, true), judged, null);
    }

    private Picture keep(Picture picture) {
        history.add(picture.mark());
        album.add(picture);
        if (album.size() > PICTURES_KEPT) {
            album.poll();
        }
        return picture;
    }

    private Mark mark(BsonTimestamp time, Collection<String> namespaces, boolean whole) {
        Census census = new Census();
        namespaces.forEach(namespace -> census.addSnapshot(database.client(), new MongoNamespace(namespace), time));
        return new Mark(time, census.state(), whole);
    }
}
