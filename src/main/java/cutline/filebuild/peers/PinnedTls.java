package cutline.filebuild.peers;

import java.io.IOException;
import java.math.BigInteger;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.cert.Certificate;
import java.security.cert.CertificateEncodingException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.function.Predicate;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509TrustManager;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.conscrypt.Conscrypt;
import org.jspecify.annotations.Nullable;

/** TLS 1.3 with a fresh key. Each side must show a certificate that the other knows, byte for byte. Names and dates mean nothing. */
final class PinnedTls {
    private static final String VERSION = "TLSv1.3";
    private static final String KEY_TYPE = "EC";
    private static final int KEY_BITS = 256;

    private final SSLContext context;
    private final String certificate;
    private final Predicate<String> isKnown;

    /** @param isKnown is asked about a certificate, in the form of {@link #certificate}, for each connection */
    PinnedTls(Predicate<String> isKnown) throws GeneralSecurityException, OperatorCreationException {
        Provider library = Conscrypt.newProvider();
        KeyPairGenerator generator = KeyPairGenerator.getInstance(KEY_TYPE, library);
        generator.initialize(KEY_BITS);
        KeyPair keys = generator.generateKeyPair();
        X500Name name = new X500Name("CN=cutline");
        Date any = Date.from(Instant.EPOCH);
        X509Certificate own = new JcaX509CertificateConverter()
                .setProvider(library)
                .getCertificate(new JcaX509v3CertificateBuilder(name, BigInteger.ONE, any, any, name, keys.getPublic())
                        .build(new JcaContentSignerBuilder("SHA256withECDSA")
                                .setProvider(library)
                                .build(keys.getPrivate())));
        this.isKnown = isKnown;
        this.certificate = text(own);
        this.context = SSLContext.getInstance(VERSION, library);
        context.init(
                new KeyManager[] {new OneKey(own, keys.getPrivate())}, new TrustManager[] {new Pins(isKnown)}, null);
    }

    String certificate() {
        return certificate;
    }

    /** Fails unless the other side has the key of {@code expected}. */
    SSLSocket call(Socket connected, String expected) throws IOException {
        return secure(connected, true, expected::equals);
    }

    /** Fails unless the other side has the key of a known certificate. */
    SSLSocket answer(Socket connected) throws IOException {
        return secure(connected, false, isKnown);
    }

    private SSLSocket secure(Socket connected, boolean isCaller, Predicate<String> isExpected) throws IOException {
        // With no host, so that no session is kept for one.
        SSLSocket socket = (SSLSocket) context.getSocketFactory().createSocket(connected, null, 0, true);
        socket.setEnabledProtocols(new String[] {VERSION});
        socket.setUseClientMode(isCaller);
        socket.setNeedClientAuth(true);
        socket.startHandshake();
        try {
            // A session that is resumed does not pass the trust manager.
            if (isExpected.test(text(socket.getSession().getPeerCertificates()[0]))) {
                return socket;
            }
        } catch (CertificateEncodingException e) {
            throw new IOException(e);
        }
        throw new SSLPeerUnverifiedException("it has another build's key");
    }

    private static String text(Certificate certificate) throws CertificateEncodingException {
        return Base64.getEncoder().encodeToString(certificate.getEncoded());
    }

    private record Pins(Predicate<String> isKnown) implements X509TrustManager {
        @Override
        public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
            if (!isKnown.test(text(chain[0]))) {
                throw new CertificateException("no build of this group has published that key");
            }
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
            checkClientTrusted(chain, authType);
        }

        @Override
        public X509Certificate[] getAcceptedIssuers() {
            return new X509Certificate[0];
        }
    }

    /** A key store would encrypt the key, which takes longer than all the rest. */
    private static final class OneKey extends X509ExtendedKeyManager {
        private final X509Certificate certificate;
        private final PrivateKey key;

        OneKey(X509Certificate certificate, PrivateKey key) {
            this.certificate = certificate;
            this.key = key;
        }

        @Override
        public String[] getClientAliases(String keyType, Principal[] issuers) {
            return new String[] {KEY_TYPE};
        }

        @Override
        public String[] getServerAliases(String keyType, Principal[] issuers) {
            return new String[] {KEY_TYPE};
        }

        @Override
        public String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
            return KEY_TYPE;
        }

        @Override
        public @Nullable String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
            return keyType.equals(KEY_TYPE) ? KEY_TYPE : null;
        }

        @Override
        public X509Certificate[] getCertificateChain(String alias) {
            return new X509Certificate[] {certificate};
        }

        @Override
        public PrivateKey getPrivateKey(String alias) {
            return key;
        }
    }
}
