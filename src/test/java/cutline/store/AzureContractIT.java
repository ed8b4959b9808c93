package cutline.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.azure.storage.blob.sas.BlobContainerSasPermission;
import com.azure.storage.blob.sas.BlobServiceSasSignatureValues;
import cutline.kit.Lab;
import cutline.store.server.Fault;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class AzureContractIT extends CloudContract {
    @RegisterExtension
    static final Lab LAB = new Lab();

    private static Azurite azurite;

    @BeforeAll
    static void start() {
        azurite = LAB.closing(new Azurite(LAB.newFolder()));
    }

    @Override
    StoreAddress bucket() {
        return StoreAddress.parse(Azurite.CONTAINER, azurite.endpoint() + "/" + Azurite.ACCOUNT);
    }

    @Override
    ObjectStore client(StoreAddress address) {
        return new AzureStore(address, Azurite.clients(Azurite.CREDENTIALS));
    }

    @Override
    Fault throttling() {
        return new Fault.Answer(503, "ServerBusy");
    }

    @Test
    void takesASharedAccessSignature() {
        String token = Azurite.clients(Azurite.CREDENTIALS)
                .container(bucket())
                .generateSas(new BlobServiceSasSignatureValues(
                        OffsetDateTime.now(ZoneOffset.UTC).plusHours(1), BlobContainerSasPermission.parse("rl")));
        ObjectStore reader = with(Map.of(AzureClients.ACCOUNT, Azurite.ACCOUNT, AzureClients.SAS_TOKEN, token));

        assertThat(reader.list("none/")).isEmpty();
        assertThatThrownBy(() -> reader.putIfAbsent("key", new byte[1]))
                .hasMessageContainingAll("403", "credentials")
                .hasMessageNotContaining("sig=");
    }

    @Test
    void theAddressesEndpointComesBeforeAConnectionStrings() {
        String text = "DefaultEndpointsProtocol=http;AccountName=%s;AccountKey=%s;BlobEndpoint=%s/%s"
                .formatted(Azurite.ACCOUNT, Azurite.KEY, proxy.endpoint(), Azurite.ACCOUNT);

        assertThat(with(Map.of(AzureClients.CONNECTION_STRING, text)).list("none/"))
                .isEmpty();
        assertThat(proxy.exchanges()).isEmpty();
    }

    @Test
    void malformedCredentialsAreNamedAndNotQuoted() {
        assertThatThrownBy(() -> with(Map.of(AzureClients.ACCOUNT, Azurite.ACCOUNT, AzureClients.KEY, "hunter2!"))
                        .list(""))
                .isInstanceOf(StoreUnavailable.class)
                .hasMessageContaining(AzureClients.KEY)
                .hasMessageNotContaining("hunter2");
    }

    private ObjectStore with(Map<String, String> variables) {
        return new AzureStore(bucket(), Azurite.clients(variables));
    }
}
