package cutline.lab.generated;

import com.google.common.io.LittleEndianDataInputStream;
import cutline.base.Records;
import cutline.bson.Fields;
import cutline.control.Settings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.UUID;
import org.bson.BsonDateTime;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;
import org.bson.codecs.BsonDocumentCodec;

/**
 * Answers as a replica set that holds nothing but Cutline's settings. It lets commands run where there is no
 * MongoDB, for the JVM to record its start-up cache.
 */
public final class StandInServer implements AutoCloseable {
    private static final int HEADER_BYTES = 16;
    private static final int OP_REPLY = 1;
    private static final int OP_MSG = 2013;
    /** Flags, and the kind of the one section. */
    private static final int MSG_PREFIX_BYTES = 5;
    /** Flags, a cursor's id and position, and the count of documents. */
    private static final int REPLY_PREFIX_BYTES = 20;

    private static final String SETTINGS_ID = "settings";
    private static final String ANY_REPLY = """
            {ok: 1, operationTime: Timestamp(1, 1), $clusterTime: {clusterTime: Timestamp(1, 1)},
             ismaster: true, isWritablePrimary: true, maxWireVersion: 25, logicalSessionTimeoutMinutes: 30,
             setName: 'set', me: 'SELF', primary: 'SELF', hosts: ['SELF'], localTime: {$date: 0},
             version: '8.0.0', versionArray: [8, 0, 0, 0], featureCompatibilityVersion: {version: '8.0'},
             config: {_id: 'set', settings: {replicaSetId: ObjectId('000000000000000000000001')},
                      members: [{_id: 0, host: 'SELF', arbiterOnly: false, votes: 1, buildIndexes: true}]},
             members: [{_id: 0, name: 'SELF', state: 1, stateStr: 'PRIMARY', health: 1, self: true, optime: OPTIME}],
             myState: 1, term: 1, writeMajorityCount: 1,
             optimes: {appliedOpTime: OPTIME, lastCommittedOpTime: OPTIME, readConcernMajorityOpTime: OPTIME},
             topologyVersion: {processId: ObjectId('000000000000000000000001'), counter: NumberLong(0)},
             parsed: {}, databases: [], authInfo: {authenticatedUsers: []}}""";

    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"));
    private final BsonDocument settingsRow;

    public StandInServer(Settings settings) throws IOException {
        BsonDateTime now = new BsonDateTime(System.currentTimeMillis());
        settingsRow = Fields.of(
                "_id",
                SETTINGS_ID,
                "version",
                UUID.randomUUID(),
                "at",
                now,
                "now",
                now,
                "value",
                Records.toDocument(settings));
        Thread.startVirtualThread(this::serve);
    }

    /** The driver is told to poll, as it would otherwise expect its greetings to be held until something changes. */
    public String uri() {
        return "mongodb://" + address() + "/?serverMonitoringMode=poll";
    }

    private String address() {
        return "127.0.0.1:" + listener.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void serve() {
        try (Socket client = listener.accept()) {
            Thread.startVirtualThread(this::serve);
            LittleEndianDataInputStream in = new LittleEndianDataInputStream(client.getInputStream());
            while (true) {
                client.getOutputStream().write(answer(in));
            }
        } catch (IOException closed) {
            // The client has left, or the rehearsal is over.
        }
    }

    /** A connection's first request is in the older form, and so is its reply. */
    private byte[] answer(LittleEndianDataInputStream in) throws IOException {
        int length = in.readInt();
        int requestId = in.readInt();
        in.skipNBytes(Integer.BYTES);
        boolean first = in.readInt() != OP_MSG;
        byte[] body = in.readNBytes(length - HEADER_BYTES);
        BsonDocument command = first
                ? new BsonDocument()
                : new RawBsonDocument(body, MSG_PREFIX_BYTES, body.length - MSG_PREFIX_BYTES);
        ByteBuffer document = new RawBsonDocument(reply(command), new BsonDocumentCodec())
                .getByteBuffer()
                .asNIO();
        int start = HEADER_BYTES + (first ? REPLY_PREFIX_BYTES : MSG_PREFIX_BYTES);
        ByteBuffer message = ByteBuffer.allocate(start + document.remaining()).order(ByteOrder.LITTLE_ENDIAN);
        message.putInt(message.capacity()).putInt(0).putInt(requestId).putInt(first ? OP_REPLY : OP_MSG);
        if (first) {
            message.putInt(start - Integer.BYTES, 1);
        }
        return message.position(start).put(document).array();
    }

    private BsonDocument reply(BsonDocument command) {
        boolean asksForSettings = Fields.of("_id", SETTINGS_ID).equals(command.get("filter"));
        List<BsonDocument> found = asksForSettings ? List.of(settingsRow) : List.of();
        return BsonDocument.parse(ANY_REPLY.replace("SELF", address()).replace("OPTIME", "{ts: Timestamp(1, 1), t: 1}"))
                .append("cursor", Fields.of("id", 0L, "ns", "any.any", "firstBatch", found));
    }
}
