//! A gateway in plain HTTP on loopback, for a browser that has no way to trust its certificate.

use std::io;
use std::sync::Arc;

use lanternwire_machine::Site;
use rustls::ClientConfig;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};

use crate::calls::trust::{self, ALPN};
use crate::counted::Counted;

/// Carries each connection on to `site`, which must have a key, inside TLS. Returns only on an error.
pub async fn plain_front(listener: TcpListener, site: Site) -> io::Result<()> {
    let mut config = ClientConfig::clone(&*trust::config(true, None)?);
    // Browsers speak HTTP/2 only inside TLS.
    config.alpn_protocols = vec![ALPN[1].into()];
    let config = Arc::new(config);
    loop {
        let ((mut browser, _), site, config) =
            (listener.accept().await?, site.clone(), config.clone());
        tokio::spawn(async move {
            let gateway = TcpStream::connect(site.address.to_string()).await?;
            gateway.set_nodelay(true).and(browser.set_nodelay(true))?;
            let gateway = Counted::new(gateway, Arc::default());
            let mut gateway = trust::shake(config, &site, true, gateway).await?;
            copy_bidirectional(&mut browser, &mut gateway).await
        });
    }
}
