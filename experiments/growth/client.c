// A closed-loop TLS 1.2 client that costs a fifth of `splitkey-load`'s CPU time per handshake (journal/growth.md).
// Its X25519 public key is the base point, so the shared secret is the server's public key. The server does all
// of its work, and the client none. It ignores the certificate, and checks Finished, every MAC and every body.
//   client TREE FILE_COUNT CONNECTIONS PIPELINE_DEPTH PROCESS_INDEX PORT...
// A PIPELINE_DEPTH of 0 makes one request per connection. It requests TREE/0 to TREE/(FILE_COUNT-1) from 127.0.0.1.
// For each line of input it prints its totals of handshakes, responses and failures, and it exits at the end of input.
#define _GNU_SOURCE
#define OPENSSL_SUPPRESS_DEPRECATED
#include <arpa/inet.h>
#include <err.h>
#include <netinet/tcp.h>
#include <openssl/evp.h>
#include <openssl/sha.h>
#include <pthread.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { MAX_PIPELINE_DEPTH = 8, MAX_FILE_SIZE = 8192, BUFFER_SIZE = 40000, MAC_SIZE = SHA_DIGEST_LENGTH };
enum { CHANGE_CIPHER_SPEC = 20, ALERT, HANDSHAKE, APPLICATION_DATA };
typedef unsigned char byte;

typedef struct {
    SHA_CTX inner_hash, outer_hash;
    EVP_CIPHER_CTX *cipher;
    uint64_t sequence_number;
} Direction;

typedef struct {
    _Alignas(64) _Atomic long handshake_count, response_count, failure_count;
    unsigned index, seed;
    int socket;
    Direction sending, receiving;
    size_t input_start, input_end, output_size;
    byte input[BUFFER_SIZE], output[2048];
} Client;

static struct { byte content[MAX_FILE_SIZE]; size_t size; } *files;
static int file_count, pipeline_depth, port_count;
static char **ports;

static void compute_hmac_sha256(const byte *key, size_t key_size, const byte *message, size_t size, byte *mac) {
    for (int pass = 0; pass < 2; pass++, message = mac, size = 32) {
        byte block[64];
        for (size_t i = 0; i < 64; i++) block[i] = (i < key_size ? key[i] : 0) ^ (pass ? 0x5c : 0x36);
        SHA256_CTX hash;
        SHA256_Init(&hash);
        SHA256_Update(&hash, block, 64);
        SHA256_Update(&hash, message, size);
        SHA256_Final(mac, &hash);
    }
}

// Writes `block_count` blocks of 32 bytes.
static void compute_prf(const byte *secret, size_t secret_size, const char *label, const byte *seed,
                        size_t seed_size, byte *output, int block_count) {
    byte message[128];
    size_t size = (byte *)mempcpy(stpcpy((char *)message + 32, label), seed, seed_size) - message;
    for (int i = 0; i < block_count; i++) {
        compute_hmac_sha256(secret, secret_size, i ? message : message + 32, i ? 32 : size - 32, message);
        compute_hmac_sha256(secret, secret_size, message, size, output + 32 * i);
    }
}

static void compute_transcript_prf(const byte *secret, size_t secret_size, const char *label,
                                   SHA256_CTX transcript, byte *output, int block_count) {
    byte hash[32];
    SHA256_Final(hash, &transcript);
    compute_prf(secret, secret_size, label, hash, 32, output, block_count);
}

static void set_keys(Direction *direction, const byte *mac_key, const byte *cipher_key) {
    for (int pass = 0; pass < 2; pass++) {
        byte block[64];
        for (int i = 0; i < 64; i++) block[i] = (i < MAC_SIZE ? mac_key[i] : 0) ^ (pass ? 0x5c : 0x36);
        SHA_CTX *hash = pass ? &direction->outer_hash : &direction->inner_hash;
        SHA1_Init(hash);
        SHA1_Update(hash, block, 64);
    }
    EVP_CipherInit_ex(direction->cipher, NULL, NULL, cipher_key, NULL, -1);
    direction->sequence_number = 0;
}

static void compute_record_mac(Direction *direction, byte type, const byte *content, size_t size, byte *mac) {
    byte header[13] = {[8] = type, 3, 3, size >> 8, size};
    memcpy(header, &(uint64_t){htobe64(direction->sequence_number++)}, 8);
    SHA_CTX hash = direction->inner_hash;
    SHA1_Update(&hash, header, 13);
    SHA1_Update(&hash, content, size);
    SHA1_Final(mac, &hash);
    hash = direction->outer_hash;
    SHA1_Update(&hash, mac, MAC_SIZE);
    SHA1_Final(mac, &hash);
}

static void append_record(Client *client, byte type, const void *content, size_t size) {
    byte header[5] = {type, 3, 3, size >> 8, size};
    memcpy(mempcpy(client->output + client->output_size, header, 5), content, size);
    client->output_size += 5 + size;
}

// The first block becomes the explicit IV.
static void append_encrypted_record(Client *client, byte type, const void *content, size_t size) {
    byte record[512] = {0};
    compute_record_mac(&client->sending, type, content, size, mempcpy(record + 16, content, size));
    size_t end = 16 + size + MAC_SIZE, padding_size = 16 - end % 16;
    memset(record + end, padding_size - 1, padding_size);
    EVP_Cipher(client->sending.cipher, record, record, end + padding_size);
    append_record(client, type, record, end + padding_size);
}

static bool flush_output(Client *client) {
    ssize_t size = client->output_size;
    client->output_size = 0;
    return send(client->socket, client->output, size, MSG_NOSIGNAL) == size;
}

// Returns NULL if the connection ends or the record has another type.
static byte *read_record(Client *client, byte type, size_t *size) {
    for (;;) {
        byte *record = client->input + client->input_start;
        size_t available_size = client->input_end - client->input_start;
        if (available_size >= 5 && available_size >= 5 + (*size = record[3] << 8 | record[4])) {
            client->input_start += 5 + *size;
            return record[0] == type ? record + 5 : NULL;
        }
        memmove(client->input, record, available_size);
        ssize_t read_size = read(client->socket, client->input + available_size, BUFFER_SIZE - available_size);
        if (read_size <= 0) return NULL;
        client->input_start = 0;
        client->input_end = available_size + read_size;
    }
}

static byte *read_encrypted_record(Client *client, byte type, size_t *size) {
    byte *record = read_record(client, type, size), mac[MAC_SIZE];
    if (!record) return NULL;
    if (*size < 48 || *size % 16) errx(1, "a record has the invalid size %zu", *size);
    EVP_Cipher(client->receiving.cipher, record, record, *size);
    size_t overhead = 16 + MAC_SIZE + record[*size - 1] + 1;
    if (overhead > *size) errx(1, "a record has invalid padding");
    *size -= overhead;
    compute_record_mac(&client->receiving, type, record + 16, *size, mac);
    if (memcmp(mac, record + 16 + *size, MAC_SIZE)) errx(1, "a record has a wrong MAC");
    return record + 16;
}

static bool run_handshake(Client *client) {
    // ECDHE-ECDSA-AES128-SHA, SNI, X25519 and P-256, ECDSA with SHA-256, and the extended master secret.
    byte hello[] = "\1\0\0\x5d\3\3" "client random, replaced below..." "\0" "\0\4\xc0\x09\0\xff" "\1\0" "\0\x30"
                   "\0\0\0\x0e\0\x0c\0\0\x09localhost" "\0\x0a\0\6\0\4\0\x1d\0\x17" "\0\x0b\0\2\1\0"
                   "\0\x0d\0\4\0\2\4\3" "\0\x17\0\0";
    hello[3] = sizeof hello - 5;
    hello[48] = sizeof hello - 50;
    for (int i = 6; i < 38; i++) hello[i] = rand_r(&client->seed);
    SHA256_CTX transcript;
    SHA256_Init(&transcript);
    SHA256_Update(&transcript, hello, sizeof hello - 1);
    append_record(client, HANDSHAKE, hello, sizeof hello - 1);
    if (!flush_output(client)) return false;

    byte randoms[64], shared_secret[32], *record;
    memcpy(randoms + 32, hello + 6, 32);
    size_t size;
    for (bool is_done = false; !is_done;) {
        if (!(record = read_record(client, HANDSHAKE, &size))) return false;
        SHA256_Update(&transcript, record, size);
        for (byte *message = record; message < record + size; message += 4 + (message[2] << 8 | message[3])) {
            if (*message == 2) memcpy(randoms, message + 6, 32);
            if (*message == 12) memcpy(shared_secret, message + 8, 32);
            is_done = *message == 14;
        }
    }
    byte key_exchange[37] = {16, 0, 0, 33, 32, 9}, master_secret[64], keys[96], finished[36] = {20, 0, 0, 12};
    SHA256_Update(&transcript, key_exchange, 37);
    compute_transcript_prf(shared_secret, 32, "extended master secret", transcript, master_secret, 2);
    compute_prf(master_secret, 48, "key expansion", randoms, 64, keys, 3);
    set_keys(&client->sending, keys, keys + 40);
    set_keys(&client->receiving, keys + 20, keys + 56);
    compute_transcript_prf(master_secret, 48, "client finished", transcript, finished + 4, 1);
    SHA256_Update(&transcript, finished, 16);
    append_record(client, HANDSHAKE, key_exchange, 37);
    append_record(client, CHANGE_CIPHER_SPEC, "\1", 1);
    append_encrypted_record(client, HANDSHAKE, finished, 16);
    if (!flush_output(client) || !read_record(client, CHANGE_CIPHER_SPEC, &size)) return false;
    if (!(record = read_encrypted_record(client, HANDSHAKE, &size))) return false;
    compute_transcript_prf(master_secret, 48, "server finished", transcript, finished + 4, 1);
    if (size != 16 || memcmp(record, finished, 16)) errx(1, "the server's Finished is wrong");
    client->handshake_count++;
    return true;
}

// Returns the index of the file.
static int append_request(Client *client) {
    double fraction = rand_r(&client->seed) / (RAND_MAX + 1.0);
    int index = fraction * fraction * fraction * file_count;
    char text[128];
    size_t size = sprintf(text, "GET /%d HTTP/1.1\r\nHost: localhost\r\nUser-Agent: growth\r\n\r\n", index);
    append_encrypted_record(client, APPLICATION_DATA, text, size);
    return index;
}

// Returns false on a failure. Sets `is_closing` if the response is the connection's last.
static bool read_response(Client *client, int index, bool *is_closing) {
    char text[MAX_FILE_SIZE + 2048], *body = NULL;
    size_t size, received_size = 0;
    while (!body || text + received_size < body + files[index].size) {
        byte *record = read_encrypted_record(client, APPLICATION_DATA, &size);
        if (!record) return false;
        if (received_size + size > sizeof text) errx(1, "the response for /%d is too long", index);
        memcpy(text + received_size, record, size);
        received_size += size;
        if (!body && (body = memmem(text, received_size, "\r\n\r\n", 4))) {
            *body = 0;
            body += 4;
            if (strncmp(text, "HTTP/1.1 200", 12)) return false;
            *is_closing = strcasestr(text, "connection: close");
        }
    }
    if (text + received_size != body + files[index].size || memcmp(body, files[index].content, files[index].size))
        errx(1, "the body of /%d is wrong", index);
    client->response_count++;
    return true;
}

static bool run_connection(Client *client) {
    // Each client has its own loopback address, and so its own ephemeral ports.
    struct sockaddr_in source = {AF_INET, 0, {htonl(0x7f010001 + (client->index << 8))}, {0}};
    struct sockaddr_in server = {AF_INET, htons(atoi(ports[client->index % port_count])), {htonl(INADDR_LOOPBACK)}, {0}};
    setsockopt(client->socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &(int){1}, sizeof(int));
    setsockopt(client->socket, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    if (bind(client->socket, (void *)&source, sizeof source)) err(1, "bind");
    client->input_start = client->input_end = 0;
    if (connect(client->socket, (void *)&server, sizeof server) || !run_handshake(client)) return false;
    bool is_closing = false;
    do {
        int indexes[MAX_PIPELINE_DEPTH], request_count = pipeline_depth ? pipeline_depth : 1;
        for (int i = 0; i < request_count; i++) indexes[i] = append_request(client);
        if (!flush_output(client)) return false;
        for (int i = 0; i < request_count && !is_closing; i++)
            if (!read_response(client, indexes[i], &is_closing)) return false;
    } while (pipeline_depth && !is_closing);
    append_encrypted_record(client, ALERT, "\1\0", 2);
    flush_output(client);
    return true;
}

static void *run_client(void *argument) {
    Client *client = argument;
    for (int is_sending = 0; is_sending < 2; is_sending++) {
        EVP_CIPHER_CTX *cipher = EVP_CIPHER_CTX_new();
        EVP_CipherInit_ex(cipher, EVP_aes_128_cbc(), NULL, NULL, NULL, is_sending);
        (is_sending ? &client->sending : &client->receiving)->cipher = cipher;
    }
    usleep(rand_r(&client->seed) % 500000);
    for (;;) {
        if ((client->socket = socket(AF_INET, SOCK_STREAM, 0)) < 0) err(1, "socket");
        bool has_succeeded = run_connection(client);
        close(client->socket);
        if (!has_succeeded) {
            client->failure_count++;
            usleep(10000);
        }
    }
    return NULL;
}

int main(int argument_count, char **arguments) {
    if (argument_count < 7) errx(2, "usage: client TREE FILE_COUNT CONNECTIONS PIPELINE_DEPTH PROCESS_INDEX PORT...");
    if (chdir(arguments[1])) err(1, "%s", arguments[1]);
    file_count = atoi(arguments[2]);
    int client_count = atoi(arguments[3]);
    pipeline_depth = atoi(arguments[4]);
    if (pipeline_depth > MAX_PIPELINE_DEPTH) errx(2, "PIPELINE_DEPTH is above %d", MAX_PIPELINE_DEPTH);
    ports = arguments + 6;
    port_count = argument_count - 6;
    files = calloc(file_count, sizeof *files);
    for (int i = 0; i < file_count; i++) {
        char name[16];
        sprintf(name, "%d", i);
        FILE *file = fopen(name, "r");
        if (!file) err(1, "%s", name);
        files[i].size = fread(files[i].content, 1, MAX_FILE_SIZE, file);
        fclose(file);
    }
    Client *clients = memset(aligned_alloc(64, client_count * sizeof *clients), 0, client_count * sizeof *clients);
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, 128 << 10);
    for (int i = 0; i < client_count; i++) {
        clients[i].index = atoi(arguments[5]) * client_count + i;
        clients[i].seed = 2654435761u * (getpid() * 65536u + i + 1);
        if (pthread_create(&(pthread_t){0}, &attributes, run_client, clients + i)) errx(1, "cannot start client %d", i);
    }
    while (getchar() == '\n') {
        long handshake_count = 0, response_count = 0, failure_count = 0;
        for (int i = 0; i < client_count; i++) {
            handshake_count += clients[i].handshake_count;
            response_count += clients[i].response_count;
            failure_count += clients[i].failure_count;
        }
        printf("%ld %ld %ld\n", handshake_count, response_count, failure_count);
        fflush(stdout);
    }
    _exit(0);
}
