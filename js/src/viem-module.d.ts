// What the package uses of its optional peer. tests/bugs/package-transport-stalls-event-watch runs it with the real one.

declare module "viem" {
  export const RpcRequestError: new (cause: { body: object; error: { code: number; message: string }; url: string }) => Error;

  interface Provider<Result> {
    request(call: object): Promise<Result>;
  }

  export function custom<Result>(provider: Provider<Result>, config: { retryCount: number }): (client: object) => Provider<Result>;
}
