package cutline.store.server;

import com.google.common.base.Splitter;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An HTTP/1.1 request or answer, kept byte for byte so that its signature still holds. */
record HttpMessage(String head, byte[] body) {
    private static final String END_OF_HEAD = "\r\n\r\n";
    private static final Pattern CONTENT_LENGTH = Pattern.compile("(?im)^content-length: *(\\d+)");
    private static final Pattern CHUNKED = Pattern.compile("(?im)^transfer-encoding: *chunked");

    static HttpMessage read(DataInputStream in, boolean hasBody) throws IOException {
        StringBuilder head = new StringBuilder();
        while (head.indexOf(END_OF_HEAD, head.length() - END_OF_HEAD.length()) < 0) {
            head.append((char) in.readUnsignedByte());
        }
        if (hasBody && CHUNKED.matcher(head).find()) {
            return new HttpMessage(head.toString(), readChunks(in));
        }
        Matcher length = CONTENT_LENGTH.matcher(head);
        byte[] body = new byte[hasBody && length.find() ? Integer.parseInt(length.group(1)) : 0];
        in.readFully(body);
        return new HttpMessage(head.toString(), body);
    }

    private static byte[] readChunks(DataInputStream in) throws IOException {
        ByteArrayOutputStream chunks = new ByteArrayOutputStream();
        for (int size = -1; size != 0; ) {
            StringBuilder line = new StringBuilder();
            while (line.indexOf("\n") < 0) {
                line.append((char) in.readUnsignedByte());
            }
            size = Integer.parseInt(line.toString().strip(), 16);
            chunks.write(line.toString().getBytes(StandardCharsets.ISO_8859_1));
            chunks.write(in.readNBytes(size + "\r\n".length()));
        }
        return chunks.toByteArray();
    }

    /** Azure has the code in a header too. */
    static HttpMessage error(int status, String code) {
        byte[] xml = new S3Error(status, code, "injected fault").xml();
        return new HttpMessage(
                "HTTP/1.1 " + status + " " + code + "\r\nx-ms-error-code: " + code
                        + "\r\nContent-Type: application/xml\r\nContent-Length: " + xml.length + END_OF_HEAD,
                xml);
    }

    /** A word of the first line. */
    String word(int index) {
        return Splitter.on(' ').limit(3).splitToList(head).get(index);
    }

    void write(OutputStream out) throws IOException {
        write(out, body.length);
    }

    void write(OutputStream out, int bodyBytes) throws IOException {
        out.write(head.getBytes(StandardCharsets.ISO_8859_1));
        out.write(body, 0, bodyBytes);
    }
}
