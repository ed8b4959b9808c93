package cutline.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.Optional;
import org.apache.hc.client5.http.auth.AuthScope;
import org.apache.hc.core5.http.HttpHost;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only the choice of a route. Nothing is sent. */
class ProxyRoutesTest {
    private static final HttpHost STORE = new HttpHost("https", "s3.corp.test", 443);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            s3.corp.test | *                       | true
            s3.corp.test | localhost, .CORP.test   | true
            s3.corp.test | corp.test               | true
            s3.corp.test | *.corp.test             | true
            s3.corp.test | s3.corp.test:443        | true
            s3.corp.test | s3.corp.test:9000       | false
            s3.corp.test | orp.test,10.0.0.0/8,x/y | false
            10.1.2.3     | 10.0.0.0/8              | true
            10.1.2.3     | 10.0.0.0/16,fd00::/8    | false
            [fd00::1]    | fd00::/8                | true
            """)
    void noProxyTakesHostsDomainsAndNetworks(String host, String noProxy, boolean direct) {
        ProxyRoutes routes = routes(Map.of("HTTPS_PROXY", "proxy.test:3128", "NO_PROXY", noProxy));

        assertThat(routes.determineProxy(new HttpHost("https", host, 443), null))
                .isEqualTo(direct ? null : new HttpHost("http", "proxy.test", 3128));
    }

    @Test
    void eachSchemeHasItsOwnVariable() {
        assertThat(routes(Map.of("http_proxy", "http://proxy.test:3128")).determineProxy(STORE, null))
                .isNull();
    }

    @Test
    void theLoginGoesOnlyToTheProxy() {
        ProxyRoutes routes = routes(Map.of("https_proxy", "http://ops:a%3Ab@proxy.test:3128"));

        assertThat(routes.getCredentials(new AuthScope("proxy.test", 3128), null))
                .isNotNull();
        assertThat(routes.getCredentials(new AuthScope(STORE), null)).isNull();
    }

    @Test
    void aBadAddressIsNamedAndNotQuoted() {
        assertThatThrownBy(() -> routes(Map.of("https_proxy", "http://ops:se cret@proxy.test"))
                        .determineProxy(STORE, null))
                .hasMessageContaining("HTTPS_PROXY")
                .hasMessageNotContaining("cret");
    }

    private static ProxyRoutes routes(Map<String, String> variables) {
        return new ProxyRoutes(name -> Optional.ofNullable(variables.get(name)));
    }
}
