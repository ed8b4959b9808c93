package cutline.store.server;

import com.google.common.base.Splitter;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An HTTP/1.1 request or answer with a Content-Length, kept byte for byte so that its signature still holds. */
record HttpMessage(String head, byte[] body) {
    private static final String END_OF_HEAD = "\r\n\r\n";
    private static final Pattern CONTENT_LENGTH = Pattern.compile("(?im)^content-length: *(\\d+)");

    static HttpMessage read(DataInputStream in, boolean hasBody) throws IOException {
        StringBuilder head = new StringBuilder();
        while (head.indexOf(END_OF_HEAD, head.length() - END_OF_HEAD.length()) < 0) {
            head.append((char) in.readUnsignedByte());
        }
        Matcher length = CONTENT_LENGTH.matcher(head);
        byte[] body = new byte[hasBody && length.find() ? Integer.parseInt(length.group(1)) : 0];
        in.readFully(body);
        return new HttpMessage(head.toString(), body);
    }

    static HttpMessage error(int status, String code) {
        byte[] xml = new S3Error(status, code, "injected fault").xml();
        return new HttpMessage(
                "HTTP/1.1 " + status + " " + code + "\r\nContent-Length: " + xml.length + END_OF_HEAD, xml);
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
