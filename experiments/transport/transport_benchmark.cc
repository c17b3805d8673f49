// Compares gRPC streams with Asio frames on the router-to-node hop: one round trip of a frame of N
// sub-queries over loopback. The CPU column covers both ends. Results: journal/transport.md.
//
//   cmake --build build/release --target transport_benchmark
//   build/release/transport_benchmark --benchmark_repetitions=5
//       --benchmark_enable_random_interleaving --benchmark_report_aggregates_only

#include <benchmark/benchmark.h>

#include <thread>

#include "frame_stream.grpc.pb.h"
#include "net/frames/frame_connection.h"
#include "net/grpc.h"
#include "net/socket.h"

namespace lockstep::experiments {
namespace {

using internal::ReplyFrame;
using internal::RequestFrame;

// One of four sub-queries of an ivf query for the top 300.
constexpr int kDimension = 128;
constexpr int kShardCount = 12;
constexpr int kHitCount = 100;

RequestFrame MakeRequest(int64_t query_count) {
  RequestFrame frame;
  frame.set_manifest_digest(std::string(64, 'd'));
  frame.mutable_shards()->Resize(kShardCount, 1);
  internal::SubQuery query;
  query.mutable_vector()->Resize(kDimension, 1);
  for (int64_t i = 0; i < query_count; ++i) frame.add_queries(query.SerializeAsString());
  return frame;
}

void FillReply(const RequestFrame& request, ReplyFrame& frame) {
  frame.Clear();
  frame.set_manifest_digest(request.manifest_digest());
  *frame.mutable_shards() = request.shards();
  for (int index = 0; index < request.queries_size(); ++index) {
    internal::SubReply& reply = *frame.add_replies();
    reply.set_query_index(index);
    reply.mutable_ids()->Resize(kHitCount, 1);
    reply.mutable_scores()->Resize(kHitCount, 1);
  }
}

void MeasureAsioFrames(benchmark::State& state) {
  boost::asio::io_context server_context(1);
  boost::asio::io_context client_context(1);
  auto acceptor = OpenAcceptor(server_context, {}).value();
  RequestFrame server_request;
  ReplyFrame server_reply;
  std::shared_ptr<frames::FrameConnection> server;
  const auto answer_frame = [&](std::string_view payload) {
    LOCKSTEP_CHECK(server_request.ParseFromArray(payload.data(), payload.size()));
    FillReply(server_request, server_reply);
    server->SendFrame(server_reply);
  };
  acceptor.async_accept([&](boost::system::error_code, boost::asio::ip::tcp::socket socket) {
    server = frames::FrameConnection::Accept(
        std::move(socket), {}, {.on_frame = answer_frame, .on_close = [](const absl::Status&) {}});
  });
  const std::jthread server_thread([&] { server_context.run(); });

  const RequestFrame request = MakeRequest(state.range());
  ReplyFrame reply;
  bool replied = false;
  const auto client = frames::FrameConnection::Connect(
      client_context, {.port = acceptor.local_endpoint().port()}, {},
      {.on_frame =
           [&](std::string_view payload) {
             replied = reply.ParseFromArray(payload.data(), payload.size());
           },
       .on_close = [](const absl::Status& status) { LOCKSTEP_CHECK(status.ok()); }});
  for ([[maybe_unused]] const auto iteration : state) {
    client->SendFrame(request);
    while (!std::exchange(replied, false)) client_context.run_one();
  }
  client->Close();
}

// A thread per stream that blocks in Read: gRPC's cheapest form, with no hand-off between threads.
class BlockingService final : public FrameStream::Service {
  grpc::Status ExchangeFrames(grpc::ServerContext*,
                              grpc::ServerReaderWriter<ReplyFrame, RequestFrame>* stream) override {
    RequestFrame request;
    ReplyFrame reply;
    while (stream->Read(&request)) {
      FillReply(request, reply);
      stream->Write(reply);
    }
    return grpc::Status::OK;
  }
};

// The form that lets a few threads serve the streams of many routers.
class CallbackService final : public FrameStream::CallbackService {
  class Reactor final : public grpc::ServerBidiReactor<RequestFrame, ReplyFrame> {
   public:
    Reactor() { StartRead(&request_); }

    void OnReadDone(bool succeeded) override {
      if (!succeeded) return Finish(grpc::Status::OK);
      FillReply(request_, reply_);
      StartWrite(&reply_);
    }
    void OnWriteDone(bool) override { StartRead(&request_); }
    void OnDone() override { delete this; }

   private:
    RequestFrame request_;
    ReplyFrame reply_;
  };

  grpc::ServerBidiReactor<RequestFrame, ReplyFrame>* ExchangeFrames(
      grpc::CallbackServerContext*) override {
    return new Reactor();
  }
};

template <typename Service>
void MeasureGrpcStream(benchmark::State& state) {
  Service service;
  const GrpcServer server =
      StartGrpcServer({}, {}, Audience::kCluster, [&](grpc::ServerBuilder& builder) {
        builder.RegisterService(&service);
      }).value();
  const auto stub = FrameStream::NewStub(CreateChannel(FormatAddress({.port = server.port}), {}));
  grpc::ClientContext context;
  const auto stream = stub->ExchangeFrames(&context);
  const RequestFrame request = MakeRequest(state.range());
  ReplyFrame reply;
  for ([[maybe_unused]] const auto iteration : state) {
    LOCKSTEP_CHECK(stream->Write(request) && stream->Read(&reply));
  }
  stream->WritesDone();
  LOCKSTEP_CHECK(stream->Finish().ok());
}

void ConfigureBenchmark(benchmark::internal::Benchmark* benchmark) {
  benchmark->Arg(1)->Arg(4)->Arg(32)->MeasureProcessCPUTime()->UseRealTime()->Unit(
      benchmark::kMicrosecond);
}

BENCHMARK(MeasureAsioFrames)->Apply(ConfigureBenchmark);
BENCHMARK(MeasureGrpcStream<BlockingService>)->Apply(ConfigureBenchmark);
BENCHMARK(MeasureGrpcStream<CallbackService>)->Apply(ConfigureBenchmark);

}  // namespace
}  // namespace lockstep::experiments
