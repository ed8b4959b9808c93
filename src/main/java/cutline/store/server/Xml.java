package cutline.store.server;

import com.google.common.xml.XmlEscapers;
import java.nio.charset.StandardCharsets;

/** An XML element of an answer, built from the inside out. */
final class Xml {
    private final String name;
    private final StringBuilder content = new StringBuilder();

    Xml(String name) {
        this.name = name;
    }

    Xml add(String child, Object text) {
        Xml element = new Xml(child);
        element.content.append(XmlEscapers.xmlContentEscaper().escape(text.toString()));
        return add(element);
    }

    Xml add(Xml child) {
        content.append(child);
        return this;
    }

    byte[] toBytes() {
        return ("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n" + this).getBytes(StandardCharsets.UTF_8);
    }

    @Override
    public String toString() {
        return "<" + name + ">" + content + "</" + name + ">";
    }
}
