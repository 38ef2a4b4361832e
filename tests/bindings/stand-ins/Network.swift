import Dispatch

public struct NWPath {
    public enum Status { case satisfied, unsatisfied }
    public let status: Status
}

public class NWPathMonitor {
    public var pathUpdateHandler: (@Sendable (NWPath) -> Void)?

    public init() {}
    public func start(queue: DispatchQueue) {}
}
